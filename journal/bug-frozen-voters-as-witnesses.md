# Evidence from before a freeze confirmed a wrong witness

Found by an independent model tester of the clocks.

**Symptom.** With a site down, two machines froze and the third's witness lost the same time. `CONSISTENCY_QUORUM` checks allowed an expired grant for up to 1 s after the wake.

**Cause.** A round proves that a reply is recent, but the observation in it was aged on frozen timebases.

**Fix.** Each voter's upper bound is raised by the time that its witness is behind its own baseline, which the same reply carries. Of three counted voters, one was not frozen.

**Cost.** None in correct operation. If all three were frozen, nothing shows it until a witness signs the right time.

**Other attempts.** Polling the witness for each round was rejected by reasoning: it costs a signature and a verification for each reply, and a kernel clock is behind after a freeze anyway.

**Test.** `TestEvidenceOfFrozenVotersConfirmsNoWrongWitness`, with a mutant.
