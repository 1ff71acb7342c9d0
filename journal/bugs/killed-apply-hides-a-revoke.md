# After a killed `apply`, the next run undid a revoke by hand

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A run that was to end a record was killed, or lost the cluster, after its first write. An admin revoked that record before any further run, and the file was reverted. The next run created the record again.
- **Cause.** A marker said that the run had ended the record. It preceded the revoke, and such a run could not release it.
- **Fix.** The revocation itself says who made it: a run gives a reason that names the owner, which the cluster has always stored with the record. The lists derive `revocation_cause` from it. No marker precedes a revoke any more, and a failed run has nothing to clean up. A field in the request would have needed format 6, and the markers beside it in format 5.
- **Test.** `TestKilledApplyDoesNotHideALaterRevokeByHand`, `TestPruneNeedsNoMarker`, `TestKillsRestoresAndDelayedBatchesUndoNoRevoke`
- **Cost.** Each such revocation stores its reason. A replica of version 0.5.0 lists no cause, so format 5 [keeps a marker](old-replica-lists-no-revocation-cause.md) after the revocation.
