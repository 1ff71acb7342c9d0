# `replay-audit` accepted the export of an earlier data loss

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** after a second restore, the first incident's file was replayed with success, and a later revoke stayed lost.
- **Cause:** the first data loss explains that export's fork, and the replay did not look for a later one.
- **Fix:** it repeats what it can, and then fails if service resumed between those two losses. There is no cost.
- **Test:** `TestReplayFailsWithTheExportOfAnEarlierDataLoss`.
