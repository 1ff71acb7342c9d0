# A pin waited for a voter that could not lead without one

Found by a model that ran simulator seeds. In both cases, a check that raced a write waited for over 3 s.

| Symptom | Cause | Fix | A write in the test |
|---|---|---|---|
| After a partial partition, a candidate with three votes waited for Raft's timer. | Its first campaign yielded to a voter with four links. That voter had lost the leader first, so its log was too short for the candidate's vote. | The candidate does not yield to a voter that needs its vote, and has asked for a pre-vote with a shorter log. | 2.2 to 2.9 s before, 2.1 to 2.3 s after |
| After the loss of two voters, the leader handed over to a distant voter, which needed the same pin. | That voter's reports still listed the lost ones. The leader allowed 200 ms for such reports at any distance. | That wait grows by the cluster's extra delay. | 3.0 s before, 2.3 s after |

**Cost.** Between distant sites, a handover that does avoid a pin begins up to 300 ms later. No endorsement depends on either rule.

**Tests.** `TestCandidateYieldsToNoVoterThatCannotWin` and `TestLeaderTakesNoOutdatedReportOfADistantVoterForALink`, with mutants.
