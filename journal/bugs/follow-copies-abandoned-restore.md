# `backup follow` copied a restore entry that founded no cluster

- **Found by:** an independent model tester.
- **Symptom:** the voters were restored to different entries. `backup follow` then copied one entry, and could never continue its directory.
- **Cause:** each voter archives its own restore entry, and served it although the cluster had started from another voter's.
- **Fix:** a voter serves a restore entry only if its Raft log has it, or its archive continues it.
- **Later:** `backup follow` exited if the only voter with the missing entries was unreachable. Another history with absent entries proves no divergence, so it now logs an error and retries.
  It still exits if the cluster has another entry at that index, or has not passed it.
- **Test:** `TestVoterServesAnArchivedRestoreOnlyIfAClusterHasContinuedIt`.
