# Unequal steps back of the witnesses grow

**Found by** a model, with seeds 117 and 8,300,112 of `TestStepSeeds`. **This bug is open.**

**Symptom.** Most witnesses stepped back, by amounts that differed by as little as 20 ms. The covered step then grew, by about 100 ms per second between near sites. With distant sites or one fast host clock, it exceeded 2 s,
and the voters refused with `CLOCK_ROLLED_BACK`. After the correction, every decision interval stayed wide by the excess. All intervals contained true time, and `accept-time` ends the state.

**Cause.** For 10 s after its witness jumps back, a voter follows the largest step that another voter reports (`followVoterSteps`). It converts that size to its own witness, and allows for the transit and the age of the report.
The others follow the result, so each exchange adds that allowance again. A correction subtracts only the real step.

**Attempts.** Both stopped the growth, and both were undone, because intervals then missed true time.

| Attempt | Result |
|---|---|
| Measure the transit and the age on the slower timebase | This addresses only the fast host clock. A voter with a stopped host clock and a lagging baseline missed true time by 17 ms. |
| Report the allowance in a field of its own, and pass it on only with a report that proves a larger step | Both seeds passed. But `TestLaggingBaselinesHideNoStepBack` missed true time by 10 ms, and 2 of 150 random runs with freezes newly missed it, by up to 142 ms. |

The growth thus hides that a size understates the step once the baselines have lost freezes. A fix must first make the size a true bound.

**Tests.** `TestKnownIssueUnequalBackwardStepsGrow` is expected to fail, and requires that an acceptance narrows the intervals. `TestLateWitnessFollowsABackwardStepWithAFaultyHostClock` fails with the first attempt.
