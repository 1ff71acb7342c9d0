# After three freezes, checks allowed an expired grant

- **Found by** a model that tested version 0.5.0.
- **Symptom.** One machine of each site froze, and the three woke together. Until their next poll of the witness, checks allowed a grant that had expired a second before the call, also with `CONSISTENCY_QUORUM`, and a renewal revived it.
- **Cause.** A quorum round proves that a reply is new, but not that its observation is. The three voters aged their observations on frozen timebases, and those formed a quorum.
  A confirmer reported the true time, but that reply was dropped as too far from the replica's own interval.
- **Fix.** Every lease round probes the local witness, and an estimate counts for a round only once the witness has answered a nonce that was drawn after it.
  Checks, reads, sessions, writes and the anchors of callers all take their round from `Estimate.GetRound`. A confirmation that begins after the replica's interval ends refuses a check, leaves a read without a clock, and raises an entry's upper bound.
- **Cost.** One signature in the witness and one verification in the replica for each round, of which there are 20 to 270 a second. Probes are not forwarded, because every other replica would have to verify each.
  While a witness is silent, calls that need a round wait for it, and are refused after at most 1 s. That first stalled the writes of a leader with a dead witness for 1.6 s in the simulator, so such a leader now counts as clockless after 250 ms.
- **Second fix.** If the local witness was itself behind by the length of the freeze, the old observations of two other frozen voters still confirmed it. A voter now probes its own witness before each lease reply (`probed_replies.go`).
  After at most two ticks it replies anyway, and names the earlier round that its evidence postdates. Replies of earlier versions count as before.
  That costs each reply one exchange with the witness, and a voter one more signature and verification for each round of another node, unless several share a probe. It was not benchmarked.
  `TestOldEvidenceOfTwoFrozenVotersConfirmsNoWrongWitnessOfAThird` shows it, with a mutant.
- **Tests.** `TestRoundAfterAnyNumberOfFreezesProvesTrueTime`, `TestThreeFreezesHideNoExpiry`, `TestRoundOverrulesNoConfirmerThatIsAhead` and `TestDeadWitnessOfTheLeaderStallsWritesForAtMostASecond`, the last three with mutants.
