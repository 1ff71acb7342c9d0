# Partly open: `apply` confused the removals of `replay-audit` with those by hand

Found by a model that tested the fixes for version 0.6.0. Another found the wrong allows after the replay while it wrote the test.

- **Symptom.** After a restore and a replay, `apply` omitted an entitlement or a role that only the replay had removed. Conversely, it created one again if lost runs had changed it, and an admin had removed it after the restore, before or after the replay.
- **Cause.** A marker says that an object has existed under a declaration. The replay chose the markers from the export alone, which shows neither whether an object outlasts the replay nor what an admin has removed since the restore. A first fix released more markers, and so caused one of the wrong allows.
- **Fix.** The replay writes the markers after its removals, and first lists the roles and the entitlements and reads the cluster's own audit log. An object that exists, or that an admin has removed since the data loss, keeps its markers and gets that of its last lost declaration. Only an object that the replay has removed loses them.
- **Test.** `TestApplyAfterAReplayOmitsExactlyTheObjectsThatAnAdminHasRemoved` and `TestApplyReturnsAnEntitlementThatOnlyTheReplayHasRevoked`.
- **Cost.** A replay lists the roles and the entitlements once. An admin's removal can equal the replay's own. So if a replay is interrupted between its removals and its markers, the next one takes the removal of an entitlement or of a whole role for an admin's, and `apply` needs `--restore-revoked`.
- **Still open.** A model that tested this fix found two removals between the restore and the replay after which `apply` returns the object. One names a role's last scope, which a lost run had removed and returned, so it equals the replay's own removal. The other revokes by ID an entitlement that the lost history had revoked by hand and restored, and the replay cannot map that ID to the name. No fix was tried. `TestKnownIssueApplyReturnsAScopeThatWasRemovedBeforeTheReplay` is expected to fail, and covers only the first.
