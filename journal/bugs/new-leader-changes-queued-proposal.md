# In a clock outage, a new leader could crash after changing a proposal that it had sent

- **Found by:** `TestNoRestartAdmitsALargeStepOfAllWitnesses` on a loaded machine, in a run by a model. The [fix of the counts of removals](removal-counts-by-callers-time.md) had caused it.
- **Symptom:** a replica that had just been elected panicked with an index of -1 while it encoded a message for a peer.
- **Cause:** a leader without a clock stores the time of arrival in each proposal. Its own proposal was the same object that still waited in the queue for the former leader, and had been measured 10 bytes shorter.
- **Fix:** the leader stores that time in a copy. Every run of the simulator now fails if the last proposal between two nodes changes its size after it was sent.
- **Test:** `TestNewLeaderWithoutAClockLeavesItsSentProposalUnchanged`
