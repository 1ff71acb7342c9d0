# A large `apply` interrupted the access of members who moved

Found by a model that reviewed the known issues of version 0.5.0.

- **Symptom.** A file moved a member between two groups that both had a grant. If the run had over 100 writes, the member was refused from its removal until its addition, or until the next run after a failure.
- **Cause.** A plan that exceeded one atomic batch sent all removals of members before all additions.
- **Fix.** `orderBySubject` puts the writes of each subject that both gains and loses a record into one atomic batch, and packs those batches. The grants of a new group come first and those of a pruned group last, because neither has members then. The other writes to groups share one batch with all moves.
- **A trap.** Subjects are not independent if a deny rule excepts a group or a condition requires one: a new member could use a delegation from a subject of a later batch. All moves then share one batch.
- **Still open.** Moves that must share a batch and do not fit, and changes that edit a definition, keep the former order. A changed grant still ends its delegations, because no write changes a grant in place. Both need a larger atomic unit in the state machine, which has not been tried.
- **Test.** `TestLargeApplyDoesNotInterruptAMovedMember`, `TestExemptionDoesNotReachADelegationOfAMovedMember`. `TestKnownIssueLargeApplyInterruptsMembersThatMoveWithAGrant` is expected to fail.
- **Cost.** Moves take one round trip for each 100 writes, instead of one for 4,000.
