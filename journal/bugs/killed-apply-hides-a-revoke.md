# Open: after a killed `apply`, the next run can undo a revoke by hand

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A run that is to end a record is killed, or loses the cluster, after its first write. An admin revokes that record before any further run, and the file is reverted. The next run creates the record again.
- **Cause.** The `ended` marker precedes the revoke, and such a run cannot release it.
- **Suggested fix.** Let the revoked record say that its owner revoked it, which needs a new format, and remove the `ended` markers.
- **Test.** `TestKnownIssueKilledApplyHidesALaterRevokeByHand` is expected to fail.
