# A node command undid an acknowledged replacement

- **Found by:** an independent model tester of upgrades and node changes.
- **Symptom:** `node rotate` read the nodes from a replica that was catching up, and wrote back the keys that `node replace` had refused.
- **Cause:** `GetStatus` is not linearizable, and `PutNode` had no precondition.
- **Fix:** every node command takes the status of a replica that has just answered a linearizable read. From format 4, `move`, `rotate` and `retire-keys` also set [a precondition](overlapping-node-commands.md), so a replacement or removal after their read wins. The retry of an old operation no longer writes its keys into the template.
- **Cost:** one more call.
- **Tests:** `TestNodeChangeIgnoresTheStatusOfALaggingReplica` and `TestOutdatedUpdateUndoesNoReplacementOrRemoval`.

The first precondition tested only the newest keys. A model tester of the fixes showed that it made a retry after the rise to format 4 another request, and let an overlapping command restore a retired key. [Both are fixed](overlapping-node-commands.md).
