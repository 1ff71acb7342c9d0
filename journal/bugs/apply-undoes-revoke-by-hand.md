# A scheduled `apply` undid a revoke by hand

Found by a model that reviewed the known issues of version 0.5.0.

- **Symptom.** The next run created the grant or the membership again. A deny rule whose end was moved into the past stayed without `--prune`.
- **Cause.** A revoked record counted as absent, and a moved end could not be told from a rule that had been put by hand after the declared one expired.
- **Fix.** A plan also reads the owner's ended records. It marks those that it ends itself beforehand, so any other revocation is another's: the item is omitted, the run fails, and a marker outlasts the record. Another marker has the validity with which each rule was declared. The audit log has the same facts, but cannot be read by index, and expires.
- **Test.** `TestApplyDoesNotUndoARevokeByHand`, `TestOnlyAMovedEndDeletesADenyRule`
- **Cost.** One owned item for each revoked record, until that record's end. After a reinstatement, a file's grants need `--restore-revoked`.
