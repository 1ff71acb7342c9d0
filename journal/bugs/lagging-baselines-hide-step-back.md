# Baselines that had lost short freezes hid part of a new step back

- **Found by** a model that tested the fixes of the clocks for version 0.6.0. The second step was added while fixing [a related bug](freezes-hide-later-step-back.md), and has only been shown in a unit test.
- **Symptom.** Machines had many short freezes during a covered step back, and the witnesses were then corrected. The lower bounds stayed behind by the freezes. After another step back, the upper bounds were behind true time by up to that lag.
- **Cause.** No voter repairs a short freeze during a common step. After the correction, the lagging baselines looked the same as witnesses that are ahead, and the next step back the same as their correction.
- **Fix.** A correction that leaves the baseline behind the time which the retained step implies keeps that step common, with a size of 0. Each later jump or slew back then adds to the size.
  That lasts until the baseline reaches the witness or the time is accepted. `BackwardStep` has a new field for it, so it outlasts restarts and reboots.
- **Rejected.** Raising the baseline to the corrected witness. A slewed correction and a later step ahead give the same inputs, and would then start grants early.
- **Cost.** A slew back during a covered step now counts toward the limit of 2 s, as a jump does.
- **Tests.** `TestLaggingBaselinesHideNoStepBack` and a mutant.
