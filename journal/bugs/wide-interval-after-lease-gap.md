# A check that waited for its lease got a needlessly wide interval

- **Found by:** the model that fixed the elections, when that fix shifted the timers of an existing scenario.
- **Symptom:** after a network stall of 250 ms, some checks had an upper bound 253 ms ahead of true time, so a valid grant near its expiry was uncertain.
- **Cause:** the lease ended during the stall, so a round answered those checks, and only checks under a lease used the retained evidence.
- **Fix:** they use it too if that round has renewed the lease, and none of their batch asked for a quorum.
- **Cost:** none measured.
- **Tests:** `TestNetworkStallMakesNoValidGrantUncertain`, unchanged.
