# `apply` omitted an item that had changed since its revoke

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** After the purge of a revoked record, a new `delegation_depth` or a later `not_before` did not return the item. After a restore and `replay-audit`, an item that a lost run had returned was omitted again.
- **Cause.** A tombstone had neither field. The replay repeated the revocation, but not the marker by which the later run had ended its effect.
- **Fix.** A tombstone has both fields, and the replay repeats those markers. If a data loss has left only a renewal of the record, its tombstone matches every depth and start.
- **Test.** `TestTombstoneDoesNotWithholdAChangedItem`, `TestApplyAfterARestoreRepeatsTheLostReturnOfARevokedItem`
- **Cost.** About 22 bytes for each tombstone. A revocation that a run had noted before the backup still counts after the restore.
