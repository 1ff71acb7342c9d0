# `replay-audit` accepted an export that lacked the lost revocations

- **Found by:** an independent model tester of the fixes to the restore.
- **Symptom:** after the restore of an older backup and then of a newer one, the replay of the intermediate cluster's export succeeded, and a revoked grant allowed.
- **Cause:** the fix for uncommitted entries accepted any records between the fork and the data loss. Here the export's own data loss caused the fork.
- **Fix:** if the export has a data loss and the cluster has writes between the fork and its last loss, the replay repeats what it can, and then fails with a demand
  for the earlier export. It also repeats the revokes whose grant the earlier replay did not find.
- **Cost:** that export gives the error even after the earlier one was replayed, but [keeps that one's receipt](later-export-removes-receipt.md).
- **Tests:** `TestReplayRequiresTheExportThatContinuesTheBackup`. `TestReplayAcceptsTheExportOfAnEarlierRestore` required the wrong success, and now requires the error.
