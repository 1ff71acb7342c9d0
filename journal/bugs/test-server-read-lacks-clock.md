# On the test server, a lookup beside a write failed for lack of a clock

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** about 1 in 1,500 lookups beside two writers got `CLOCK_EVIDENCE_MISSING`.
- **Cause:** a write between the view and the snapshot raised the floor above the view's fixed time.
- **Fix:** such a read takes the time again.
- **Test:** `TestReadBesideAWriteHasAnExactTime`.
