# An admitted step or a past freeze shifted the step limits

Found by an independent model tester of the clocks.

**Symptom.** After a correction of 4.5 s ahead, or a freeze of one voter for 4 s, a step back of 5 to 6 s was followed, and expired grants were allowed.

**Cause.** The baseline stayed behind, and the other voters adopted it at the step.

**Fix.** A frozen voter's baseline moves to the others' as soon as its witness agrees, and [cannot move theirs back](wide-baseline-adopted.md). After an admitted step the interval
[covers the baseline](small-common-step.md) and the furthest that the witness has been ahead of it since.

**Cost.** The limits apply to the sum of the steps that no admin has accepted, so 4.5 s and then 1 s ahead are refused. The tester's script expects service there, and so still fails. A copy that accepts the first step passes, and requires that all five serve and none allows after the expiry.

**Test.** `TestIntervalCoversAnAdmittedStepUntilItIsAccepted`, and the freezes in `TestNoFaultOfTwoVotersDisablesTheStepLimits`.
