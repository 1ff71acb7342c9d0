# A small step of all witnesses allowed expired grants

Found by a model that audited the project's documents and history.

**Symptom.** After a step of up to 2 s back or 5 s ahead, grants started and ended at the wrong time.

**Cause.** The decision interval followed the witnesses, although the baseline showed the step.

**Fix.** While the local witness contradicts the baseline, the interval covers both, so it is right if either is. `max_clock_uncertainty` applies to the evidence. `accept-time` or a step back
ends that state. `doctor` reports it as `step_unconfirmed`, and `GrantdClockUncertain` fires.

**Cost.** Checks within up to twice the step of a grant's start or end answer `VALIDITY_UNCERTAIN`, also after a short freeze of all five machines. At first, the drift bound made the baseline reach
the witnesses after 2,000 s for each second of the step. From then on the cluster followed them, as it follows any drift below 500 ppm.

One case remained, in 1 of 300 seeds of `TestStepSeeds`, which missed true time by 2 ms. Two witnesses have stepped ahead and two back, so the fifth alone decides the
quorum interval, and that one drifts together with its counter. Its own replica follows it.

**Other attempts.** The last observation of a witness that had just frozen cut true time out of the baseline, and the interval then stayed 2 s wide. Narrowing now leaves a margin of the timebases' disagreement.
Comparing the whole interval with the baseline, instead of the local witness, let a wide interval shave the baseline: 2 of 80 seeds missed true time by 2 ms.
In 3 of 150, one faulty timebase widened a baseline until it reached the witnesses, and the others followed it. A step that two other voters see is now covered too (`TestStepOfAHostClockEndsNoCoveredStep`).
One of those three had another cause: a new node list kept a voter's evidence and dropped its baseline.
Requiring those two voters to agree with the local witness left a seed in which a drifting one missed true time.

**Test.** `TestSmallStepOfAllWitnessesKeepsTrueTimeInTheInterval` with a mutant, and `TestStepSeeds`. The case of five frozen machines in `TestServiceReturnsAfterAFreezeOfManyMachines`
now permits an interval that is wider by the freeze, which cannot be told from a wrong step.

**Review.** An independent model tester of this fix found that three reboots erased a covered step on all five voters. The saved baseline now records it, so a rebooted
replica inherits from any voter (`TestRebootsForgetNoCoveredStep`).

Both remainders were fixed later: [the end of the cover](drift-bound-ends-covered-step.md) and [the drifting fifth witness](stepped-witnesses-confirm-drift.md).
