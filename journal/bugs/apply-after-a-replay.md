# After a restore, `apply` returned revoked access and withheld valid access

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** After the backup, `apply` replaced two grants, and an admin revoked one of the new ones. After the restore and `replay-audit`, the next run created the revoked grant, and omitted the other as revoked by hand. It also omitted the grants that a lowered floor had revoked.
- **Cause.** The replay repeats revokes, but no grants, renewals or markers. A revoked record did not say who had revoked it.
- **Fix.** A record has a [cause of its revocation](killed-apply-hides-a-revoke.md), which the replay preserves, and a lowered floor has its own. The replay follows the records that files created or renewed in the lost history, or that the lowered floor has ended. It stores a [tombstone](purge-makes-apply-forget-a-revoke.md) for each that anyone else has revoked, and repeats the lost markers of revoked items.
- **Test.** `TestApplyAfterARestoreKeepsTheLostRevokes`, `TestApplyAfterARestoreKeepsTheRevokeOfARenewedRecord`, `TestReplayMarksTheRevokedGrantsAmongThoseThatALoweredFloorHasEnded`, `TestKillsRestoresAndDelayedBatchesUndoNoRevoke`
- **Cost.** A replay lists the records of every owner once. A run with `--restore-revoked` that followed the backup may have to be repeated.
