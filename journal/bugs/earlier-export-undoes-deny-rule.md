# The replay of an earlier export replaced a deny rule by its older version

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** after two restores, `replay-audit` asked for the earlier export. Its replay narrowed a rule that the later export had widened, and a check was allowed.
- **Cause:** each run put the last version in its own export.
- **Fix:** a run lists the time of each rule's last put in its receipts, as it does for renames, and skips a put that precedes one in a receipt.
- **Test:** `TestReplayKeepsTheLatestVersionOfARuleInAnyOrderOfExports`.
