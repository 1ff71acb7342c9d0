# The follower's log had a gap before a new backup

- **Found by:** a model that ran the tests while it fixed the follower.
- **Symptom:** `TestRunbook` failed once with "entries 370 to 370 are missing". A restore from an earlier backup, or to a time in that gap, was refused.
- **Cause:** if a backup took less than the interval of the log's requests, the new generation became current before the previous one had the entries up to that backup.
- **Fix:** `publishGeneration` completes the current log first.
- **Test:** `TestLogOfAGenerationReachesTheNextBackup`.
