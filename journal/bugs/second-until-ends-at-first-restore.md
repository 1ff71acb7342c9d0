# A second restore with `--until` ended silently at the first one

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** with only the restored cluster's archive, the state ended at the time of the first restore, and a grant that was revoked between the two times allowed.
- **Cause:** the first entry after `--until` counted as proof that none was missing, also if a restore or an accepted data loss directly preceded it.
- **Fix:** the commands refuse then, and name the `--log-end` that accepts the earlier state.
- **Cost:** `--until` reads the log once more. A time within the outage before a recovery needs `--log-end`, even if that recovery lost nothing.
- **Test:** `TestRestoreUntilATimeRefusesToEndAtARecovery`.
