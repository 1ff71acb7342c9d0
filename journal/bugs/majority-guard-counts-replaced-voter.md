# The majority guard counted a voter that was just replaced

- **Found by:** an independent model tester of upgrades and node changes.
- **Symptom:** with one voter down, two consecutive `node replace` commands both succeeded, and the cluster stopped.
- **Cause:** the guard counted every voter that had sent any message in the last second, including replaced and recovering ones.
- **Fix:** it counts only voters that answer lease rounds. After a change of a node's machine or address, only replies to later rounds count.
- **Cost:** none.
- **Tests:** `TestUnsafeNodeChangeWritesNothing` and `TestRepliesOfAChangedNodeNoLongerCount`.
