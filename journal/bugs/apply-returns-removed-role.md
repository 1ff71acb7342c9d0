# A scheduled `apply` returned a removed role and a revoked entitlement

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** After `role remove` and `entitlement revoke`, the next run of the unchanged file created both again, and exited with 0.
- **Cause.** A run recognized only the revocations of grants and memberships, which leave a record with an owner.
- **Fix.** A run stores a marker with a digest of each role and entitlement that exists, and releases it before it removes the object itself. An object that is absent although its marker matches the file is omitted.
- **Still open.** The marker is not atomic with the object. After a killed run, or if a restore has lost the marker, a removal by hand before the next run is undone. The other order would withhold valid objects after every interruption.
- **Test.** `TestApplyDoesNotReturnARemovedRoleOrARevokedEntitlement`. `TestKnownIssueApplyReturnsARoleWhoseMarkerAKilledRunHasNotStored` is expected to fail.
- **Cost.** One owned item for each role and entitlement, and one write when it changes.
