# A restore of an offline backup passed `--until`

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** if `--until` or `--log-end` was within the log tail of an offline backup, the state also had the later entries of that tail.
- **Cause:** `loadInput` applied the whole tail whenever it contained the end of the chain.
- **Fix:** with an explicit end, the chain replaces the tail.
- **Test:** `TestRestoreUntilATimeEndsWithinTheLogTailOfAnOfflineBackup`.
