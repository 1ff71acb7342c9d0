# Failed mark writes cost a node its Raft ID

- **Found by:** an independent model tester of disk faults.
- **Symptom:** under `saved_mark_beyond_restore` with a site down, two starts whose mark writes failed stopped the cluster until the site returned.
- **Cause:** the failure halted the replica, but its task went on to sync, which left the mark two syncs behind.
- **Fix:** `WriteMark` returns the error, which ends the task.
- **Cost:** none.
- **Tests:** `TestFailedMarkWritesCostNoRaftID`.

The tester's script passes with its mark files on another file system, as [that setting now requires](unchecked-operator-statements.md).
