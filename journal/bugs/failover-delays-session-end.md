# A failover delayed the end of revoked sessions beyond a second

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** with a paused replica, a revoked session ran for 1.8 s among 50,000, and for 3.1 s through an agent between continents.
- **Cause:** the timeout grew with the number of sessions, and a move takes two proofs, or three through an agent, before all sessions are registered again.
- **Fix:** a session whose last confirmation is older than 500 ms plus the round trip is checked instead, until a stream confirms it again. A client also probes a replica before it opens a stream there, so an idle agent notices a silent one.
- **Test:** `TestSessionsFollowChecksWhileTheirStreamIsLate` and `TestSessionStopsPollingAtTheNextReplica`.
- **Cost:** while its stream is late, a client sends one check for each session about every 600 ms. Between continents the round trips alone can exceed a second, and the manual gives their sum.
