# The SDK could not list roles, suspensions or revoked certificates on version 0.4.0

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the lists failed with "unknown field number 2", which also ended `replay-audit` after a return to that version.
- **Cause:** `readWholeList` always set `page_size`.
- **Fix:** after `INVALID_ARGUMENT` for the first page, it repeats the call without that field.
- **Test:** `TestWholeListIsReadFromAReplicaWithoutPages`.
