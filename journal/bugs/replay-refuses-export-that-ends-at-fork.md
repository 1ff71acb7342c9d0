# `replay-audit` refused an export that ends before uncommitted entries

- **Found by:** an independent model tester of the fixes to the restore.
- **Symptom:** the majority lost its disks while the leader had a write in progress. The complete export was refused, and the unacknowledged grant allowed.
- **Cause:** the replay could not tell that export from one that is behind the cluster.
- **Fix:** from format 4, the audit record of a data loss has the surviving disk's commit index. An offline backup applies the committed entries before it writes its image, so its restore records that index too. The replay accepts an export that lacks only later entries, and revokes what they created.
- **Cost:** if the disk had not yet learned of a commit and the export ends at exactly that point, an acknowledged grant is revoked.
- **Rejected:** a limit on the time that the entries span, which a quiet cluster meets with an export of any age.
- **Tests:** `internal/ops/backup/replay_export_end_test.go` and `TestRestoreOfAnOfflineBackupRecordsItsCommitIndex`.
