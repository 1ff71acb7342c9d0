# The cluster followed a step of three witnesses once it had lasted 2,000 times its size

- **Found by** a model that tested version 0.5.0.
- **Symptom.** Eight minutes after three of five witnesses had stepped back by 250 ms, checks allowed expired grants. The same happened after a staggered step of all five.
- **Cause.** The two correct witnesses widen the interval of a stepped node to both times. The [offset](drift-bound-ends-covered-step.md) of the baseline was measured from that interval, so it bounded nothing, and the drift bound widened the baseline until it reached the step.
- **Fix.** The offset is measured from the hull of the local and the quorum interval of all votes, before that widening. An offset that shows no step is measured again as soon as a new measurement shows one.
  The nodes with correct witnesses need no rule of their own, because the baselines of the three stepped nodes narrow theirs.
- **Test.** `TestEveryStepOfThreeOrMoreWitnessesStaysCovered` runs each case for 3,000 times its step, and has two mutants for this bug.
