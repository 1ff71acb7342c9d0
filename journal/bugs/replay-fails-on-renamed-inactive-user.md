# After the replay of a shorter export, that of the complete one always failed

- **Found by:** an independent model tester of the tools and connectors.
- **Symptom:** a user was created, deactivated and renamed after the backup. If a first replay ended before the rename, every later one failed with `entry.revision: is 0, expected 2`.
- **Cause:** the replay looked for the entry only by its last subject, and created an ID that existed.
- **Fix:** it deletes the entry that the earlier run created, which also releases the earlier name, and creates it again.
- **Test:** `TestReplayOfALongerExportFollowsTheRenamesOfAnInactiveUser`.
