# A node command undid an acknowledged replacement

- **Found by:** an independent model tester of upgrades and node changes.
- **Symptom:** `node rotate` read the nodes from a replica that was catching up, and wrote back the keys that `node replace` had refused.
- **Cause:** `GetStatus` is not linearizable, and `PutNode` had no precondition.
- **Fix:** every node command takes the status of a replica that has just answered a linearizable read. From format 4, `move`, `rotate` and `retire-keys` also set [a precondition](bug-overlapping-node-commands.md), so a replacement or removal after their read wins. The retry of an old operation no longer writes its keys into the template.
- **Cost:** one more call. Two commands that run at the same moment can still overwrite each other's change of address.
- **Tests:** `TestNodeChangeIgnoresTheStatusOfALaggingReplica` and `TestOutdatedUpdateUndoesNoReplacementOrRemoval`.

A precondition with the whole previous entry was rejected, because the retry of `retire-keys` would read another entry and so become another request.

A model tester of the fixes found that a retry after the rise to format 4 became another request; it is now repeated without the precondition. That tester also showed that an overlapping command can restore a retired key, which is open.
