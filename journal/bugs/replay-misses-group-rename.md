# After a restore, a new SCIM group got a former group's grants

- **Found by:** an independent model tester of the operations.
- **Symptom:** the push matched the new `ops` with the restored entry of the group that had been renamed away.
- **Cause:** the replay ignored the renames of groups.
- **Fix:** it repeats them in order.
- **Cost:** none.
- **Tests:** `TestReplayRepeatsTheRenamesOfGroups`.
- **Review:** a new independent model tester found that the replay of a shorter export hid the later renames, because its writes passed for the provider's.
  `TestReplayOfALongerExportContinuesTheRenames` shows it.
