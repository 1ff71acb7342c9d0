# A delayed node command restored a retired key

Found by an independent model tester of the recovery fixes.

- **Symptom.** `node rotate --keys tls` read an entry, `node retire-keys` completed, and the first command's write brought the key back. It could undo a move too.
- **Cause.** The write replaces the whole entry, and its precondition tested only the newest keys.
- **Fix.** From format 4, `move`, `rotate`, `retire-keys` and `replace` send the entry that they read as `expected_node`, and a retry sends the one that its output directory has. The hash of the request omits the field, so a retry that has read the result of its first attempt, or follows the rise of the format, still gets the original outcome.
- **Cost.** One of two overlapping commands fails, and must be repeated.
- **Test.** `TestDelayedUpdateUndoesNoRetirementOrMove`, `TestNodeChangeExpectsTheEntryThatItsFirstAttemptRead`.
