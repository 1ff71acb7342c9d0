# During a covered step, a witness that drifted with its counter put the floor ahead of true time

- **Found by** the simulator, in seed 44,003,684 of `TestStepSeeds`. A model that reviewed version 0.5.0 traced it.
- **Symptom.** The floor was 74 ms ahead of true time, and decision intervals missed true time.
- **Cause.** The leader's witness lay between the correct and the stepped ones, so it alone set the quorum interval. It drifted together with its counter, so it seemed to keep its offset from the baseline. The outdated offset then raised the baseline, and other voters followed.
- **Fix.** The offset widens by what the two timebases diverge beyond their drift bounds, unless two other witnesses have shown the stepped time ever since the timebases last agreed.
- **Rejected.** Widening it by every divergence. A step of a host clock then left a baseline wide for the rest of the step (`TestStepsOfHostClocksEndNoCoveredStepWhileASiteIsDown`).
- **Test.** `TestWitnessThatDriftsWithItsCounterMovesNoCoveredBaseline`, with a mutant.
