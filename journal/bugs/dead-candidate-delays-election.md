# The loss of a distant leader's site stalled writes for up to 5.6 s

- **Symptom.** With six voters at round trips of 150, 200 and 300 ms, two runs on real processes had no successful write for 3.3 s, and reduced the membership after 5.4 s.
  The first guess was the saturated machine. The simulator showed no such stall when two voters lost their power, but did when they stopped gracefully.
- **First cause.** A stopping leader hands over to the other voter of its site. If that exits before its votes arrive, the voters are in a new term without a leader,
  so they have no leader to give up on. Only Raft's random timer remained, which takes 1.5 to 3 s at that distance and can split the vote.
- **Second cause.** After an exit notice, the other voter of the lost site still counted as live and had the first turn. Its unused turn cost 600 ms.
- **Fix.** A voter treats 150 ms of silence of the candidate that got its vote like that of a leader. It also skips the turn of an earlier voter that has been silent for that long.
  Both only start a pre-vote sooner.
- **Five voters got the first fix only after version 0.5.0.** With it, seed 9 of `TestSeeds` draws other faults, and failed through a [wrong bound of the simulator](interval-exceeds-uncertainty-limit.md).
  The rule was therefore switched off for five voters, which had the effect of a changed seed. A model that reviewed version 0.5.0 objected, and the condition was removed once the bound was corrected.
- **Tests.** `TestVotersCampaignInOrderWhenTheirCandidateExits` and `TestNoCampaignWaitsForAVoterThatFailedWithTheLeader`, each with a mutant. `TestFiveVotersCampaignWhenTheirCandidateExits` covers five voters.

The table has the worst of 24 seeds, or 48 in the last rows. In each, the leader and one other voter lose their power, crash or stop, up to 300 ms apart, under 20 revokes a second.

| Round trips | | No write succeeds for | Slowest write | Reduction |
|---|---|---|---|---|
| 30, 42, 75 ms | Before and after | 0.7 s | 0.7 s | 2.6 s |
| 85, 170, 230 ms | Before | 1.5 s | 1.9 s | 3.5 s |
| | After | 1.3 s | 1.6 s | 3.5 s |
| 150, 200, 300 ms | Before | 5.6 s | 5.0 s | 7.4 s |
| | After | 1.6 s | 2.2 s | 3.9 s |

The first fix accounts for the graceful stops (5.6 to 1.6 s without a write), and the second for the crashes (1.9 to 1.4 s).
The run on real processes that killed voters of two different sites was not reproduced.

## Open: the stall exceeds 1 s between continents

After the leader's timeout, the pre-vote, the vote, the first entry and its release each take a round trip between the two remaining sites. At 300 ms that alone is 1.2 s.
The test is `TestKnownIssueLossOfADistantLeaderSiteStallsWritesForOverASecond`.
