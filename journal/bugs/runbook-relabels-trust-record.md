# The runbook gave the lost cluster's trust record to the restored one

Found by a model that read the runbook of version 0.6.0. The effect on a cluster was not reproduced.

- **Symptom.** After "Start the restored cluster", the trust record in `template.json` had the new cluster's ID. Its indexes belong to the lost cluster's log, so it could outrank the restored cluster's own record.
- **Cause.** The printed `sed` replaced every `cluster_id`, including the one that marks the record as another cluster's.
- **Fix.** It replaces only the first.
- **Test.** `TestRunbookLeavesTheTrustRecordWithItsOwnCluster`
