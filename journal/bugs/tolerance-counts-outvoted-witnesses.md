# The tolerated failures counted outvoted witnesses

- **Found by** a model that tested the fixes of the clocks for version 0.6.0.
- **Symptom.** After three of five witnesses stepped ahead by 1 s, `doctor` and the status reported two tolerated failures, and one stopped the cluster.
- **Cause.** Both counted each witness that overlapped the decision interval, which covers both times during a step.
- **Fix.** The status counts the largest group of witnesses that agree. `doctor` counts, for each voter, those that agree with its own.
- **Tests.** `TestOutvotedWitnessesLowerTheToleratedFailures` and `TestOutvotedWitnessesLowerTheToleratedFailuresInEveryStatus`.
