# A frozen leader decided writes with an old interval

Found by an independent model tester of the clocks.

**Symptom.** Under `may-freeze`, with a site down, the leader's machine froze for 3.5 s. A renewal that was sent 2 s after the expiry revived the grant.

**Cause.** Checks and reads waited for evidence from a lease round after their arrival. Writes used any evidence that the frozen timebases called live.

**Fix.** The sequencer notes the next round with each ordinary proposal, and the leader requests it. The entry counts only evidence from that round onward.
This also applies while the timebases disagree. Revocations do not wait: they are valid without any clock.

**Cost.** Under `may-freeze`, a write other than a revocation takes one more round trip from the leader to a majority, and the leader sends up to 125 rounds a second.

**Other attempts.** A lower bound from the origin was rejected by reasoning, because the origin can be the frozen leader.

**Test.** `TestWriteAfterAFreezeOfTheLeaderGetsANewInterval`, and the mutant "write uses evidence from before its arrival".
