# During a covered step back, freezes in turn made checks allow an expired grant

- **Found by** a model that tested the fixes of the clocks for version 0.6.0. Version 0.5.0 has the bug too.
- **Symptom.** All witnesses stepped back by 1.5 s, and the intervals covered both times. Three of five machines then froze for 1 s, one at a time. Checks allowed a grant 0.9 s after its expiry, also with `CONSISTENCY_QUORUM`.
  Many freezes of 20 ms on all machines did the same. After one or two long freezes, a frozen node could refuse with `CLOCK_UNCERTAIN` instead.
- **Cause.** A freeze moves a baseline back, toward the stepped witness. `followVoters` moved a baseline only toward the local witness, and short freezes leave no baseline wholly ahead at all.
- **Fix.** A replica measures the step at each poll, and once two other voters report one, it keeps its upper bound that far ahead of its witness (`backward_step.go`). The size travels with the baseline, and is saved with it.
  Only a large jump of the witness reduces it, after 1 s, and two voters whose witnesses agree without that jump restore it. A baseline now also moves away from the witness, to a voter's baseline that the step explains, or to those of three voters.
- **What failed first.** Measuring the step only in valid estimates missed the time in which the witnesses are below the floor. Relying on a baseline that is wholly ahead to refute a jump failed after repeated moves, which each lose a transit time.
  Three voters that froze together moved a running voter's baseline back, so no baseline moves back during the step.
- **Cost.** A slewed correction looks like many short freezes, so it ends the cover only with `accept-time`. Until then, checks up to the size of the step before an expiry are uncertain. `Baseline` has a new field, which earlier versions ignore.
- **Later.** [Three voters that froze together](joint-freeze-ends-covered-step-back.md) still took that for a correction.
- **Tests.** `TestFreezesInTurnEndNoCoverOfABackwardStep`, `TestFreezeAcrossABackwardStepIsRepaired`, `TestCorrectionEndsTheCoverOfABackwardStep`, `TestNewProcessRetainsABackwardStep`, and three mutants.
