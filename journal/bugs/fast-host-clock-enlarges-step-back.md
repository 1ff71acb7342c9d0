# A fast host clock enlarges a step back of the witnesses

**Found by** a model, with seed 117 of `TestStepSeeds`. **This bug is open.**

**Symptom.** Four witnesses stepped back by 300 ms. The fifth voter had a fast host clock, and its witness was ahead of theirs. Within a second, the four refused with `CLOCK_ROLLED_BACK`,
as after a step of over 2 s. After the correction, every decision interval stayed 1.7 s wide. All intervals contained true time, and `accept-time` ends the state.

**Cause.** For 10 s after its witness jumps back, a voter follows the largest step that another voter reports (`followVoterSteps`). It converts that size to its own witness, and gives the age of the report
its upper bound. A fast timebase overstates that age, and so the size. The others follow the overstated size, and each exchange adds the error again. A correction subtracts only the real step.

**Attempt.** With the age and the round trip measured on the slower timebase, the seed passed. But a voter with a stopped host clock and a lagging baseline then understated the step, and its interval missed true time by 17 ms.
A voter cannot tell which of its timebases is wrong, so the change was undone. A fix must keep the upper bound and break the loop, for example by reporting which voter measured a size.

**Tests.** `TestKnownIssueFastHostClockEnlargesABackwardStep` is expected to fail, and requires that an acceptance narrows the intervals. `TestLateWitnessFollowsABackwardStepWithAFaultyHostClock` fails with the attempt.
