# One slow disk prevented every election

- **Found by:** an independent model tester of the core.
- **Symptom:** with a site down and syncs of 1.5 s on a third voter, the term rose without a leader.
- **Cause:** Raft's timer started the next term before the vote was synced.
- **Fix:** the timer stops while the replica's own term is unsynced, and doubles from the third term without a leader, up to eight times.
- **Cost:** after several failed elections, the next can start up to 11 s later.
- **Tests:** `TestMajorityWithASlowDiskElectsALeader`, with a mutant.
