# Later pages of a lookup lacked `context_missing`

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a conditional grant to everyone after the first page was omitted without the flag.
- **Cause:** the page reported only the snapshot of the first page, but evaluated results in the present one.
- **Fix:** it reports both.
- **Test:** `TestLaterLookupPageHasContextMissing`.
