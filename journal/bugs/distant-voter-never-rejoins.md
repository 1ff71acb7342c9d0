# A distant voter never completed its rejoin under load

- **Found by:** an independent model tester of load.
- **Symptom:** after a reboot, the voter of the farthest site stayed `rejoining` for as long as writes continued.
- **Cause:** the swap required the learner's acknowledgement of the latest released index. No release waits for a learner, so a later entry was always released first.
- **Fix:** the leader holds the required index fixed for 1 s.
- **Cost:** a learner can be swapped in while it trails by up to 1 s.
- **Tests:** `TestDistantVoterRejoinsWhileEntriesAreReleased`, with a mutant.
