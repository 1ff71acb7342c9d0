# While a voter is down, corrected steps back add up

**Found by** a model that tested [a fix](joint-freeze-ends-covered-step-back.md) on real processes. **This bug is open**, and that fix caused it.

**Symptom.** With one voter down, all witnesses stepped back by 400 ms and returned, eight times. The upper bound was then 3.25 s ahead, so a check 2.5 s before an expiry answered `VALIDITY_UNCERTAIN`.
The sum is at most 4 s. `doctor` reports `step_unconfirmed`, and `accept-time` or the return of the voter ends the state.

**Cause.** `addBackwardJump` adds each jump to the size before the pending correction.

**Why it stays.** The running voters observe the same if each correction was a joint freeze of 400 ms, and true time is then ahead by the sum. A smaller cover would allow expired grants in that run,
as the code before the fix did. The case `further step` of `TestJointFreezeEndsNoCoverOfABackwardStep` is such a run. Only a declaration that the machines never freeze could separate the two, and the tracker does not use one.

**Test.** `TestKnownIssueCorrectedStepsAddUpWhileAVoterIsDown` is expected to fail.
