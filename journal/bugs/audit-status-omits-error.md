# `audit status` omitted the archive's error

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** it showed no error while `status --json` had one, although the runbook says that it does.
- **Cause:** the command did not print the field.
- **Fix:** it prints "Archive error".
- **Test:** `TestAuditStatusShowsTheErrorOfTheArchive`.
