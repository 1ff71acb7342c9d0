# After a restore, a new SCIM group got a former group's grants

- **Found by:** an independent model tester of the operations.
- **Symptom:** the push matched the new `ops` with the restored entry of the group that had been renamed away.
- **Cause:** the replay ignored the renames of groups.
- **Fix:** it repeats them in order.
- **Cost:** none.
- **Tests:** `TestReplayRepeatsTheRenamesOfGroups`.
