# A scheduled `apply` returned a removed role and a revoked entitlement

Found by models that tested the fixes for version 0.6.0.

- **Symptom.** After `role remove` and `entitlement revoke`, the next run of the unchanged file created both again, and exited with 0. After a first fix, it still did so after a killed run, after a restore, and with `--take-ownership`.
- **Cause.** A run recognized only the revocations of grants and memberships, which leave a record with an owner. The first fix stored a marker in a later batch than its object, read only the owner's own markers, and left them out of the replay.
- **Fix.** A marker names each declaration with which an object has existed. It is stored in the batch that creates the object, and released in the batch that removes it. A batch is one log entry, so only the refusal of the object's write separates them, and the run then reverts the marker. A new owner copies the markers of the former one. `replay-audit` stores those whose objects the lost history has removed by hand, and releases those that its runs have released.
- **Test.** `TestApplyDoesNotReturnARemovedRoleOrARevokedEntitlement`, `TestKilledApplyDoesNotHideALaterRemovalOfARoleOrAnEntitlement`, `TestRefusedWriteLeavesTheMarkerOfItsEntitlementUnchanged`, `TestNewOwnerInheritsTheRemovalOfARoleOrAnEntitlement`, `TestApplyAfterARestoreReturnsOnlyTheObjectsThatNoAdminHasRemoved`
- **Cost.** One owned item for each role and entitlement, and one write when it changes. A run that is killed between a refused creation and the reversal of its marker leaves that item omitted until `--restore-revoked`.
