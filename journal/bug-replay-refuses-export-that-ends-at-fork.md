# Open: `replay-audit` refuses an export that ends before uncommitted entries

- **Found by:** an independent model tester of the fixes to the restore.
- **Symptom:** the majority lost its disks while the leader had a write in progress. The complete export was refused, and the unacknowledged grant allowed.
- **Cause:** that export equals one that is behind the cluster, whose acceptance would revoke acknowledged grants and hide lost revocations.
- **State:** not fixed. The error now names this case and the first record to review. A fix needs proof of which entries were never committed.
- **Test:** `TestKnownIssueReplayRefusesAnExportThatEndsBeforeUncommittedEntries`.
