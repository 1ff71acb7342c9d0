# After short freezes during a step back, a later step back made checks allow an expired grant

- **Found by** a model that tested the fixes of the clocks for version 0.6.0.
- **Symptom.** Witnesses stepped back by 1.5 s, and each machine froze for 30 ms, 40 times. Then the remaining witnesses followed, or all stepped by another 1.5 s. Checks allowed a grant up to 1 s after its expiry.
- **Cause.** A replica measured a step only against its own baseline, which had lost the freezes.
- **Fix.** A jump back of the witness adds to the retained step, and the replica refuses once the sum exceeds 2 s. For 10 s after such a jump or an outage of its witness, it also takes the true time that another voter's common step implies (`followVoterSteps`).
- **Cost.** Small forward jumps are not subtracted, so a witness that oscillates or slews during a covered step can bring the sum over 2 s. That takes `accept-time`.
- **Later.** [The baselines that still lag after a correction](lagging-baselines-hide-step-back.md) hid another step.
- **Tests.** `TestLateWitnessFollowsABackwardStepAfterFreezes`, `TestBackwardStepsSumAcrossFreezes` and two mutants.
