# A stalled SCIM creation undid the deletion of its user

- **Found by:** an independent model tester of the fixes to the state.
- **Symptom:** a POST waited at a paused node, while the provider repeated it elsewhere and deleted the user. It then created the user again, and lifted its suspension.
- **Cause:** a removal's index is in the entry's history, which a deletion drops.
- **Fix:** the subject's history keeps the index of its release, and a creation that may have arrived earlier gets 409.
- **Cost:** a node that lags can give that answer to a creation that directly follows a deletion. Its repetition succeeds.
- **Sibling:** [a stalled addition of a member](scim-stalled-request-adds-omitted-member.md).
- **Test:** `TestStalledCreationUndoesNoDeletion`.
