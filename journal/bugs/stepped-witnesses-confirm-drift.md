# Stepped witnesses confirmed a drifting one

Found by the simulator, in a sweep that a model ran.

- **Symptom.** One of 300 seeds of `TestStepSeeds` missed true time by 2 ms. The error grows for as long as the drift lasts, up to the step.
- **Cause.** Two witnesses that had stepped ahead confirmed the lower bound of a third, which drifted together with its counter. They did not overlap it, so its replica saw no step.
- **Fix.** A witness that contradicts its own baseline confirms no other. The first version covered only the lower bound, and 1 of 800 seeds then left two baselines 10 ms behind. If the rest are no quorum, the replica covers its baseline, and does not narrow it.
- **Cost.** While a witness has stepped, intervals are as wide as without that voter.
- **Test.** `TestSteppedWitnessesConfirmNoDriftingWitness`, with a mutant, and `TestSteppedWitnessesLetNoSlowWitnessMoveABaseline`.
- **Regression.** In a seed that another model ran, a freeze of 43 ms gave a correct witness a step. Beside a dead witness, a drifting one then made two healthy voters refuse. The rule now widens an interval only up to the local baseline (`TestDriftingWitnessWidensNoIntervalAfterAShortFreeze`).
- **Second path.** A seed of `TestStepSeeds` later missed true time by up to 8 ms. A check under a lease lowers its upper bound by retained evidence, and that quorum still counted the stepped witnesses.
  It no longer does (`TestSteppedWitnessesConfirmNoRetainedUpperBound`, with a mutant).
