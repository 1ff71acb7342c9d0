# A staged replacement made every command for its node fail

Found by an independent model tester of the recovery fixes.

- **Symptom.** While the replacement was uncommitted, as throughout a quarantine, `node replace` failed on `expected_node`. The replay could ask for that command, so the runbook had no end.
- **Cause.** A regression by [the precondition](overlapping-node-commands.md): the status shows the staged entry, and apply compares the committed one.
- **Fix.** The status also has `committed_node`. The commands expect it, and the replay judges it.
- **Cost.** None.
- **Test.** `TestChangeOfAStagedNodeExpectsTheCommittedEntry`, `TestChangesAfterTheLossHideNoRetiredKey`.
