# After two faults, writes can stall for over 3 s

**Open.** A model found these cases with the [simulator's seeds](../measurements/seeds-of-0.6.0.md), and reproduced each in a scenario. None gives a wrong answer, and service returns by itself.
A seed fails if a check that races a stalled write waits for over 3 s.

| Cause | Seeds | Stall in the test | Test, which is expected to fail |
|---|---|---|---|
| Under sync leases, a leader with a slow disk hands over in a partial partition. The handover fails, the election waits for a pin, and further handovers follow it. | 7,200,016 with `-policy`, before the fix for [the last commit](survivor-lacks-last-commit.md) | 4.0 s | `TestKnownIssueSlowLeaderInAPartialPartitionStallsWritesUnderSyncLeases` |
| Under sync leases, the voter with the longest log gets three votes, of which one is from a voter with a slow timebase, and completes no pin. Its campaigns end those of the healthy voters, and each term without a leader doubles the election timeout. With a correct timebase, the same partition takes 2.8 s. | 75,000,129 with `-confirmers` | 8.9 s | `TestKnownIssueCandidateWhosePinNeedsASlowTimebaseStallsWrites` |
| At distant sites, the detection, the pre-vote, the vote, any pin and the first commit each take round trips. A broken link can add further campaigns. | The distant seeds without a handover | 8.3 s with five voters, and 10.0 s with six | `TestKnownIssueDistantElectionBesideABrokenLinkStallsWrites` |
| At distant sites, a leader hands over only once the voters agree on their links, and the handover stops the log again. | The distant seeds with a handover | 6.8 s and 6.7 s | `TestKnownIssueDistantHandoverInAPartialPartitionStallsWrites` |
| Under sync leases at distant sites, an election and its pin take that long with no broken link. | 5,071,000,247 | 3.6 s | `TestKnownIssueDistantElectionAfterTwoPausesStallsWrites` |
| At distant sites, a leader with a hung disk or a faulty witness hands over only once it has noticed that, and the other faulty voter delays its successor. | 5,071,000,242 and 9,071,000,212 | 3.5 s and 3.2 s | `TestKnownIssueDistantHandoverOfAFaultyLeaderStallsWrites` |
| Under sync leases at distant sites, the leader stays, and writes wait for the pin after a second voter's host clock has failed. | 5,071,002,027 | 3.1 s | `TestKnownIssueDistantPinBesideAFastHostClockStallsWrites` |
| A stale process campaigns first, and raises the term without winning. That voids the ordered campaigns. Those of Raft's random timer then split the four remaining votes between two sites, and the third term without a leader doubles the timeout. | 9,071,000,384, which had no leader for 12.7 s | 7.5 s | `TestKnownIssueSplitVotesAtDistantSitesStallWrites` |

The tests of distant sites use round trips of 400 ms between all sites, except the last, in which two sites are 30 ms apart.

**No fix was tried.** The first two cases need a new rule for which candidate a voter supports, the last needs a new order of campaigns after a failed term, and the others need fewer round trips in an election or a pin.
Each would have changed the protocol after the seeds of this release had started.
