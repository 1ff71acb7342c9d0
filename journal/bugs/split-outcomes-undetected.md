# Voters that split evenly gave different answers, and an outvoted one discarded its store

Found by a model that tested version 0.5.0, through a bug that made apply depend on each process's schedule.

- **Symptom.** Three of six voters answered `ALLOWED` and three `NO_GRANT`, without end, while `status` and `doctor` showed nothing. Among five, the two outvoted voters exited, and their next transfer deleted the only record of a write that one of them had acknowledged.
- **Cause.** The detector acted only if a quorum agreed on another outcome hash, and then treated the store as corrupt.
- **Fix.**
  - A replica is split if so many voters differ that no quorum can agree with it. It is also split if a voter differs and no quorum has agreed within 1 s, which covers two against two of five while the fifth is down. It then refuses all calls and keeps its disk, until a quorum agrees with it.
  - A split replica answers no lease round. Otherwise a restarted one would serve until it had compared its first hashes. A replica with which no quorum has agreed since its start is split at its first mismatch, which covers a restart of all.
  - The status, `doctor`, two metrics and an alert report every unequal pair. The hash is a chain, so they also find a divergence that began under an earlier version.
  - An outvoted replica retains its log and its state until an operator deletes them.
  - A replica that has seen a mismatch sends an empty disk an image. With a small log, the emptied side replayed it, and could derive its former outcomes again.
- **Cost.** One damaged voter beside two stopped ones now stops the others too, until a stopped one returns. A minority can still acknowledge a write in the moment before it is outvoted. Only an acknowledgement that waits for a quorum of equal hashes would prevent that.
- **Tests.** `TestSplitVotersRefuseUntilAnOperatorKeepsOneSide`, `TestRestartOfSplitVotersGivesNoAnswer` and `TestReturningVoterEndsASplit`, with four mutants, `TestTwoDamagedVotersOfSixStopNoOtherReplica`, `TestMemberServesAfterAMismatchOnlyWithAnAgreeingQuorum` and `TestStoresOfThreeDivergencesOutlastTransfersAndRestarts`.
