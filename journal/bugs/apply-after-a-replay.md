# Open: after a restore, `apply` can return revoked access and withhold valid access

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** After the backup, `apply` replaces two grants, and an admin revokes one of the new ones. After the restore and `replay-audit`, the next run creates the revoked grant, and omits the other as revoked by hand. It also omits the grants that a lowered floor has revoked.
- **Cause.** The replay repeats revokes, but no grants and no markers, because the audit log has no record of `SetOwner`. A revoked record does not say who revoked it.
- **Suggested fix.** Audit the markers and replay them, or store the revoking owner in the record. No fix has been tried.
- **Test.** `TestKnownIssueApplyForgetsARevokeThatARestoreHasLost` is expected to fail.
