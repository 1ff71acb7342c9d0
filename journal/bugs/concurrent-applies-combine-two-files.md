# Two concurrent applies allowed what neither file allows

Found by a model that tested version 0.5.0.

- **Symptom.** One run added a member and the other a grant to that group, and both succeeded.
- **Cause.** No write depended on the state that its plan had read.
- **Fix.** A run reads its owner's token, plans, and replaces the token by `SetOwner`, which compares it. If another run was first, it waits and plans again. The holder replaces the token every 2 s, and sends no write with one older than 5 s. A token that is unchanged for 10 s is taken over. A revision alone would not do, because a second run can start while the first is writing.
- **Test.** `TestConcurrentAppliesEndInOneOfTheirFiles`, `TestLockOfAnInterruptedRunIsTakenOverAndThenRefusesItsWrites`
- **Cost.** Two more writes in a run that changes something, and 10 s after a killed run. A delayed batch needed [a further fix](delayed-batch-follows-takeover.md).
