# After a partial partition, the voters that could win an election campaigned last

- **Found by** a model that ran simulator seeds with distant sites.
- **Symptom.** An election took 2.6 to 3.2 s, and checks that raced a write timed out.
- **Cause.** The voters that lose the leader first campaign at once, while the others still follow it and extend their logs. When those lost the leader too, they waited one turn for each of the first ones, which had already had theirs.
- **Fix.** A voter skips a predecessor whose request for a pre-vote is a turn old, unless that has applied a later entry since. At round trips of 85 to 230 ms, the election of the test takes 1.4 s instead of 1.9 s.
- **Cost.** None is known. The order of an election after a plain loss of the leader is unchanged.
- **Tests.** `TestNoCampaignWaitsForAVoterThatHasCampaignedInVain`, `TestCampaignSkipsPredecessorsThatHaveHadTheirTurn` and a mutant.
- **Seeds.** With this and the other fixes for distant sites, 8 of the first 240 seeds from 5,000,000,000 fail, against 12 before. In all 8, a check waits 3.0 to 3.6 s after two faults, which remains a known issue.
