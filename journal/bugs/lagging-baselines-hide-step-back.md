# Open: baselines that have lost short freezes hide part of a new step back

- **Found by** a model that tested the fixes of the clocks for version 0.6.0. The second step was added while fixing [a related bug](freezes-hide-later-step-back.md), and has only been shown in a unit test.
- **Symptom.** Machines have many short freezes during a covered step back, and the witnesses are then corrected. The lower bounds stay behind by the freezes, with `step_unconfirmed`. After another step back, the upper bounds are behind true time by up to that lag.
- **Cause.** No voter repairs a short freeze during a common step. After the correction, the lagging baselines look the same as witnesses that are ahead, and the next step back the same as their correction.
- **Not fixed** for lack of time. The baseline would have to keep the corrected step's upper bound. `accept-time` after the correction removes the lag.
- **Test.** `TestKnownIssueLaggingBaselinesHideAStepBack`.
