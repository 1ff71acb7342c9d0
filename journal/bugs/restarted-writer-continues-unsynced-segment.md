# A restarted follower continued after an unsynced segment

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after a kill between a write and its sync, and a later power loss, the log had a gap. The follower continued silently, and the copied index rose.
- **Cause:** `OpenWriter` took its last position from the page cache, and the follower read only its newest file at its start.
- **Fix:** `OpenWriter` syncs the files that it reads, which also covers the voters' archives. The follower verifies the whole newest generation at its start, and takes a new backup if that has a gap.
- **Test:** `TestFollowReplacesADamagedGeneration` covers the gap. The sync was tested with a power loss on a loop device, which needs root and is not in the project's suite.
