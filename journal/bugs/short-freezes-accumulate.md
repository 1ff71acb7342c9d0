# Short freezes of one machine at a time added up to a step

- **Found by** a model that tested version 0.5.0.
- **Symptom.** Each turn of freezes of 20 ms leaves every lower bound 20 ms further behind. After 260 turns, all nodes refuse until an admin accepts the time. While the witnesses are right, the intervals contain true time.
- **Cause.** Only a baseline that is wholly ahead repairs another, and a freeze below a round trip leaves none. Once all machines have lost the same time, that looks like a step of the witnesses.
- **Rejected.** Raising the bound toward every baseline that contains the witness's time. Each copy is wider by a round trip, so the cluster would follow any series of small steps (`TestSmallStepsInTurnAreNotTakenForFreezes` guards that).
- **First failed attempt.** A replica took a small jump of its witness for a freeze if the timebases of two other voters had gained on its own between two replies. That ended the symptom, but [jitter feigned the gain](jitter-feigns-short-freezes.md), which gave wrong allows. It was removed before any release.
- **Second failed attempt.** Count only a gain that no delay can feign, and consume it once used: the lower bound of a voter's counter at the receipt of a reply, less the least upper bound from earlier rounds.
  That passed the test with jitter, but proves only what exceeds a round trip, and freezes in turn never move two counters further apart than one freeze. With two such voters, 30 of the 36 cases of freezes still failed, against 31 without any repair.
  With one voter, which can be in the same site, 24 failed, and one fast counter would then suffice to raise a baseline.
- **Fix.** The voters of a site share an upper bound in their replies and heartbeats (`short_freeze.go`). It advances on the slower timebase, and a copy adds no transit time, so neither jitter nor a witness can raise its maximum.
  After a jump of its witness, a replica raises its baseline to that bound. Each repair still lost the transit time, 0.8 ms for each turn in the simulator, so a replica that has just trailed by 2 ms adds half the shortest round trip.
  A voter that is alone in its site lags until another baseline is wholly ahead. `Baseline` has a new field, which earlier versions ignore.
- **Remains.** Freezes that stop both voters of every site together, or voters that are all over 5 ms apart, still accumulate. A freeze that is shorter than the delay to the nearest running voter gives the same readings
  as a step of the witness together with a change of the delays. Following it risks a wrong allow, and not following it only a refusal.
- **Also remains.** The interval covers such a lag beyond `max_clock_uncertainty`. With round trips of 400 ms, one simulator seed of 480 had intervals of up to 524 ms for that reason (`TestKnownIssueShortFreezeOfADistantSiteRaisesTheLimitOfTheWidth`).
- **What was kept.** Three voters no longer lower the upper bound of a baseline that has not widened: after three short freezes they cut true time out of it (`TestFreezesInTurnDoNotAccumulate`, with a mutant).
- **Tests.** `TestVotersOfOneSiteRepairShortFreezes` and `TestSharedBoundFollowsNoSmallSteps`, with mutants, and `TestShortFreezesInTurnLeaveNoLag`. `TestKnownIssueShortFreezesInTurnAccumulate` is expected to fail.
