# A repeated batch ended the access of a requester that it moved indirectly

- **Found by:** a model that tested the fix for [writes that depend on each other through a third object](repeated-batch-reorders-indirect-writes.md).
- **Symptom:** in a clock outage, `[add_member new-team, delete_group old-team]` ran in reverse, revoked requested access, and reported success. So did moves through a nested group or an entitlement's update.
- **Cause:** the SDK paired only an addition and a removal of one member name.
- **Fix:** a write that changes the paths of subjects that it does not name is ordered against every write of the opposite effect. The addition then keeps its error.
- **Test:** `TestEveryMoveOfARequesterDependsOnTheOrder`.
