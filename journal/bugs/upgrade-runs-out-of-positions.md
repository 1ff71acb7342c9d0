# The upgrade ended the grants of only about 32,000 letter cases

- **Found by:** a model that reviewed the known issues of version 0.5.0.
- **Symptom:** further letter cases of suspended users kept their grants.
- **Cause:** the migration to format 5 ran in one log entry, and skipped its work when that had no positions left.
- **Fix:** the migration of format 6 stores its next key in the summary, and handles at most 2,048 keys and an eighth of the positions in each entry until it is done.
- **Cost:** a large directory is migrated over one log entry for each 2,048 people, token IDs, users and suspensions.
- **Test:** `TestRepairContinuesInLaterEntriesAndAfterARestart` in `internal/state/writes/provisioning`.
