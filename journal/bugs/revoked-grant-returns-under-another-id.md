# After a data loss, a revoked grant returned under another ID

- **Found by:** an independent model tester of the restore.
- **Symptom:** a grant's first attempt stayed in a deposed leader's log, and its retry was acknowledged and revoked. The cold start committed the first attempt,
  whose ID no revoke names.
- **Cause:** an ID contains its log index, and the replay counted the revoked ID as absent.
- **Fix:** the replay revokes the grants and entitlements, and deactivates the SCIM users, that the cluster created between the fork and its data-loss record.
  If the export has a data loss of its own, the cluster's side may be the acknowledged one, so only operations that both sides executed are reversed.
- **Cost:** a grant whose retry was acknowledged and not revoked is lost too, like every grant of the lost history. Without an export, nothing identifies such
  grants.
- **Rejected:** mapping only the revoked IDs, after which a later revoke of the acknowledged ID would still miss the grant.
- **Tests:** `TestReplayRevokesWhatUncommittedEntriesCreated`, `TestReplayAcceptsTheExportOfAnEarlierRestore`.
