# A delayed `node add` undid a replacement

- **Found by:** a lead from the [fix for the other node commands](overlapping-node-commands.md), reproduced by a model in unit tests.
- **Symptom:** the write of `node add` is delayed, a second `node add` and a `node replace` succeed, and the first write brings the replaced keys back. Also, the retry of an old `node remove` deleted a later node of that name from `template.json`.
- **Cause:** only the command tested that the node was new. The retry took the stored outcome for a new removal.
- **Fix:** from format 4, `node add` sends an empty `expected_node`, which requires that there is no entry. `node remove` changes the template only if its write follows its read.
- **Not changed:** a removal derives nothing from its read, so it has no precondition. Like any write whose outcome is unknown, a delayed removal can follow a later addition, and a delayed addition a later removal.
- **Tests:** `TestDelayedAdditionUndoesNoReplacement`, `TestAddNodeExpectsNoEntryFromFormat4`, `TestRetriedRemovalKeepsALaterNodeInTheTemplate`.

Version 0.5.0 makes additions and removals conditional too: see [the trust record](../decisions/trust-record.md).
