# A leader that hears a hung voter keeps its leadership (open)

- **Found by** seed 2,042,003,002, with five voters.
- **Symptom.** The leader b1 could send to a2 and b2, but did not hear them. The disk of c1 hung, and two more directions of its links were cut. Writes failed with `NO_QUORUM`
  for the remaining 8 s of the run, although a1, a2 and b2 were healthy and connected. That breaks promise A. No answer was wrong.
- **Cause.** This is from the trace, and not confirmed in the code. The leader hears a1 and c1, which is a quorum for Raft's check, but c1 stores nothing. a2 and b2 get the leader's heartbeats, so they do not campaign.
- **Why it is open.** It was found too shortly before the release to run the seeds on a changed election rule.
- **Test.** `TestKnownIssueLeaderThatHearsAHungVoterAndOneOtherStopsWrites`.
