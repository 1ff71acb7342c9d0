# `--until` refused a directory whose follower had continued through a restore

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** for most times in the generation before the restore, the error said that the next generation "does not continue the state".
- **Cause:** each source needed a file of a cluster in the chain, and a chain that `--until` has shortened does not reach the restore.
- **Fix:** a source is also accepted if the hashes lead from the state to its cluster's first file.
- **Test:** `TestRestoreUntilATimeBeforeARestoreThatTheFollowerContinued`.
