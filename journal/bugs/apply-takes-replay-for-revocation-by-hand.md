# Partly open: `apply` took a removal by `replay-audit` for one by hand

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** After a backup, a file added a requester to an entitlement and was reverted. After the restore and the replay, the entitlement was gone, and the unchanged file omitted it as revoked by hand.
- **Cause.** The replay repeats a narrowing update as a revocation. It kept the marker of the backup's declaration, which says that the entitlement has existed.
- **Fix.** If the lost history has narrowed an entitlement and has not revoked it afterwards, the replay also releases the markers that the lost runs have superseded.
- **Still open.** A role is omitted if lost runs have removed all the scopes that it has in the backup, and the file declares exactly those again. The export does not show whether a role outlasts the replay. If it does, a release of its marker would let `apply` undo a later removal by hand.
- **Test.** `TestApplyReturnsAnEntitlementThatOnlyTheReplayHasRevoked`. `TestKnownIssueApplyOmitsARoleWhoseLastScopeTheReplayHasRemoved` is expected to fail.
- **Cost.** One write of the replay for each such marker. As for the other markers that it releases, the replay cannot notice a revocation of that entitlement between the restore and the replay.
