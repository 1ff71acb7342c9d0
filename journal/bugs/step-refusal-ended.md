# The refusal of a step ended without an admin

Found by an independent model tester of the clocks.

**Symptom.** A step back of 2.06 s was refused, and served 82 s later.

**Cause.** The drift bound widened the baseline until it admitted any step.

**Fix.** A refused witness must return to within the limits of the baseline's far end, which widening never helps, or step again by over 1 s. After a restart, it may also be within 1 s of the baseline's center.

**Cost.** A correction in steps of under 1 s, over an hour into a refusal of three or more witnesses, needs `accept-time`.

**Test.** `TestRefusalOfAStepLastsUntilItIsUndone`, over 12 simulated hours.
