# `--take-ownership` and `--accept-reused-names` undid a revoke by hand

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A member that an admin had removed returned when the file's owner was renamed, or when the reuse of another subject was accepted.
- **Cause.** The new owner read neither the former owner's revoked records nor its markers. The second flag ignored the revocations of every subject that was ever reused.
- **Fix.** `--take-ownership` reads both for each item that has no equal record in force. `--accept-reused-names` covers only a reuse that the run is the first to accept, and no record that was created after it.
- **Test.** `TestTakeOwnershipDoesNotUndoARevokeByHand`, `TestAcceptingOneReuseDoesNotUndoARevokeOfAnotherSubject`
