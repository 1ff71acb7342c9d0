# Stepped witnesses confirmed a drifting one

Found by the simulator, in a sweep that a model ran.

- **Symptom.** One of 300 seeds of `TestStepSeeds` missed true time by 2 ms. The error grows for as long as the drift lasts, up to the step.
- **Cause.** Two witnesses that had stepped ahead confirmed the lower bound of a third, which drifted together with its counter. They did not overlap it, so its replica saw no step.
- **Fix.** A witness that contradicts its own baseline confirms no lower bound. If the rest are no quorum, the replica covers its baseline, and does not narrow it.
- **Cost.** While a witness has stepped, the lower bound can be earlier by a one-way delay.
- **Test.** `TestSteppedWitnessesConfirmNoDriftingWitness`, with a mutant.
