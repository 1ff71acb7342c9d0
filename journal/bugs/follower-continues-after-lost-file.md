# The follower continued after one of its files was deleted

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** `copied_index` advanced and no alert fired, but a restore from the directory or the bucket reported missing entries until the next backup.
- **Cause:** the follower verified its generation only at its start, and after an upload had found damage.
- **Fix:** before each request for the log, it compares the sizes of the generation's files with what it has written. If they are smaller, it verifies the generation and takes a new backup.
- **Cost:** four listings of a local directory per second.
- **Test:** `TestRunningFollowerReplacesAGenerationThatLostAFile`.
