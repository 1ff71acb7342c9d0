# A step needed two confirmations while a voter was down

Found by an independent model tester of the clocks.

- **Symptom.** After a large step ahead with a site down, `accept-time` asked for `confirm-disks` although that had just succeeded.
- **Cause.** The first confirmation only ended the fence.
- **Fix.** It also confirms the step at each voter that it reaches, because it makes the same statement.
- **Cost.** None.
- **Test.** `TestOneConfirmationCoversAStepWhileASiteIsDown`.
