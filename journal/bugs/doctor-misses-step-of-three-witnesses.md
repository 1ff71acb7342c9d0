# `doctor` missed a covered step of three witnesses

- **Found by** CI, after [such a step no longer stopped the cluster](step-of-three-witnesses-stops-cluster.md). No release had the bug.
- **Symptom.** Three witnesses were 3 s ahead. `doctor` and the console reported only `clock_wrong`, for the two nodes whose witnesses were right.
- **Cause.** The step was measured as the distance from the decision interval's ends to the nearest witness, and the two others lay at its early end.
- **Fix.** Only the witnesses that agree with the node's own count, so the three nodes get `step_unconfirmed`. The outvoted two still get `clock_wrong`, since nothing shows which group is right.
- **Test.** `TestClusterPageAgreesWithDoctor`. It expected a step of 3 s to stop the cluster, and now expects service after that step and the stop after one of a minute.
