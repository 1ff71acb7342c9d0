# The step of a dead witness stopped revokes

Found by an independent model tester of the clocks.

**Symptom.** With a site down, a witness stepped 10 s ahead and was stopped. Revokes failed with `NO_QUORUM` from then on.

**Cause.** Only the next answer of the witness ended the step, during which a node ignores its peers. A cold start also took that answer for the present time.

**Fix.** The answer expires after a second of ticks. Ticks, unlike the timebases, do not advance during a pause of the replica.

**Cost.** None.

**Test.** `TestStepOfADeadWitnessStopsNoRevoke`, with a mutant.
