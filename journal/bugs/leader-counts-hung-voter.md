# A leader that heard a hung voter kept its leadership

- **Found by** seed 2,042,003,002, with five voters.
- **Symptom.** The leader could send to two voters, but did not hear them. The disk of c1 hung, and two more directions of its links were cut. Writes failed with `NO_QUORUM`
  without end, although three voters were healthy and connected. That breaks promise A. No answer was wrong.
- **Cause.** The leader heard a1 and c1, which is a quorum for Raft's check, but c1 stored nothing. The other two got its heartbeats, so they did not campaign.
  A handover to a1 would have helped. But the stalled log left a1 without a confirmed round, so it reported the leader cost of an ineligible voter.
- **Fix.** If no entry is released for 1 s, the leader hands over to a voter that has stored an unreleased entry and lacks fewer links, whatever its cost. A connected healthy quorum always has such a voter.
  Each such handover reduces the leader's missing links, so slow disks cause no series of them. A leader that simply stepped down after 1 s would never commit on disks that are all slow.
  A first guess blamed the filter of the sync leases, whose removal changed nothing.
- **Tests.** `TestLeaderThatHearsAHungVoterAndOneOtherHandsOver`, with a mutant, and `TestLeaderOfSixThatNeedsAHungVoterHandsOver`. The seed passes.
