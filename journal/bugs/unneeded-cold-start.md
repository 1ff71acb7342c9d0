# A returning replica could start an unneeded cold start

- **Found by:** the model that wrote the simulator, by reasoning.
- **Symptom:** a replica that had missed three rejoins and returned during an election took all voters out of service.
- **Cause:** its outdated membership had no majority among the present Raft IDs.
- **Fix:** a membership that is not joint does not count if a later one has the same Raft ID.
- **Cost:** none.
- **Tests:** `TestOutdatedMembershipStartsNoColdStart`.
