# Evidence from before a freeze confirmed a wrong witness

Found by an independent model tester of the clocks.

**Symptom.** With a site down, two machines froze and the third's witness lost the same time. `CONSISTENCY_QUORUM` checks allowed an expired grant for up to 1 s after the wake.

**Cause.** A round proves that a reply is recent, but the observation in it was aged on frozen timebases.

**Fix.** Each voter's upper bound is raised by the time that its witness is behind its own baseline, which the same reply carries. Of three counted voters, one was not frozen.
The timer's ticks also advance a baseline's lower bound, in case the wrong witness's counter has lost the time too.

**Cost.** None in correct operation. If all three were frozen, or the third was paused while its counter lost the time, nothing shows it until a witness signs the right time.

**Other attempts.** Without the ticks the tester's script still got 3 allows, and all three baselines ended 7 s behind. The first version also raised the bounds
during an acceptance, so no step back could be accepted; a surviving mutant showed that (`TestAcceptedTimeAdmitsAStepBack`).
Polling the witness for each round was rejected by reasoning: it costs a signature and a verification for each reply, and a kernel clock is behind after a freeze anyway.

**Test.** `TestEvidenceOfFrozenVotersConfirmsNoWrongWitness`, `TestFrozenVotersAndASlowCounterHideNoTime`.
