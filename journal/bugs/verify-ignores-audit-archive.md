# `backup verify` accepted a directory that `backup restore` refused

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** with a damaged audit segment, `verify` succeeded and `restore` failed. A restore imported a segment whose damage was not in its header.
- **Cause:** `importAuditSegments` did nothing without an output, and never decoded a segment.
- **Fix:** both commands select and verify the same segments with one function.
- **Cost:** both commands read and decode the whole audit archive, which takes long for a large one. Naming one generation omits it.
- **Test:** `TestVerifyRefusesADamagedAuditSegmentAsARestoreDoes`.
