# Open: short freezes of one machine at a time add up to a step

- **Found by** a model that tested version 0.5.0.
- **Symptom.** Each turn of freezes of 20 ms leaves every lower bound 20 ms further behind. After 260 turns, all nodes refuse until an admin accepts the time. While the witnesses are right, the intervals contain true time.
- **Cause.** Only a baseline that is wholly ahead repairs another, and a freeze below a round trip leaves none. Once all machines have lost the same time, that looks like a step of the witnesses.
- **Rejected.** Raising the bound toward every baseline that contains the witness's time. Each copy is wider by a round trip, so the cluster would follow any series of small steps (`TestSmallStepsInTurnAreNotTakenForFreezes` guards that).
- **First failed attempt.** A replica took a small jump of its witness for a freeze if the timebases of two other voters had gained on its own between two replies. That ended the symptom, but [jitter feigned the gain](jitter-feigns-short-freezes.md), which gave wrong allows. It was removed before any release.
- **Second failed attempt.** Count only a gain that no delay can feign, and consume it once used: the lower bound of a voter's counter at the receipt of a reply, less the least upper bound from earlier rounds.
  That passed the test with jitter, but proves only what exceeds a round trip, and freezes in turn never move two counters further apart than one freeze. With two such voters, 30 of the 36 cases of freezes still failed, against 31 without any repair.
  With one voter, which can be in the same site, 24 failed, and one fast counter would then suffice to raise a baseline.
- **Why it stays.** A freeze that is shorter than the delay of a message gives the same readings as a step of the witness together with a change of the delays. Following it risks a wrong allow, and not following it only a refusal.
- **What was kept.** Three voters no longer lower the upper bound of a baseline that has not widened: after three short freezes they cut true time out of it (`TestFreezesInTurnDoNotAccumulate`, with a mutant).
- **Tests.** `TestKnownIssueShortFreezesInTurnAccumulate` and `TestKnownIssueShortFreezesInTurnLeaveALag` are expected to fail.
