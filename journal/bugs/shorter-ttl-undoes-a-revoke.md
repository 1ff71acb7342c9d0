# A run that shortened a `ttl` undid a concurrent revoke

Found by a model that read the code of `apply`.

- **Symptom.** An admin revoked a grant or a membership between the plan and the writes of a run that shortened its `ttl`. The run created the shorter record, and exited with 0.
- **Cause.** A shorter record replaces the longer one, and the revocation of a revoked record succeeds.
- **Fix.** The first write of such a replacement has a precondition that the former record is in force. Outside an atomic batch, it becomes an atomic write of one step. The run then fails, and the next one omits the item.
- **Test.** `TestShorterTTLDoesNotUndoAConcurrentRevoke`
- **Cost.** Such a race needs a second run for the other changes. A `revoke-subject` between the removal of a membership and the creation of the shorter one finds nothing to revoke.
