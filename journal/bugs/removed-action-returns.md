# A removed action returned to old delegations and requests

- **Found by:** independent model testers of the histories and of the model.
- **Symptom:** an action was removed from a set and added again, and old derived grants allowed it. In between, they could delegate it.
- **Cause:** checks tested only the set's present content, and delegations only the parent's stored actions.
- **Fix:** from format 4, a set stores the log position that added each action. A derived grant gets none that was added after it, and cannot delegate one that
  it has lost.
- **Cost:** 8 bytes for each action of a set. A delegation also loses an action that moves from one of its root's sets to another.
- **Rejected:** the log index alone, which does not order the writes of one entry.
- **Tests:** `TestRemovedActionDoesNotReturnToDerivedGrants`, `TestChangesOfASetAreOrderedWithinOneEntry`.
