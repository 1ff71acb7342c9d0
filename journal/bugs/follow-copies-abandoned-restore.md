# `backup follow` copied a restore entry that founded no cluster

- **Found by:** an independent model tester.
- **Symptom:** the voters were restored to different entries. `backup follow` then copied one entry, and could never continue its directory.
- **Cause:** each voter archives its own restore entry, and served it although the cluster had started from another voter's.
- **Fix:** a voter serves a restore entry only if its Raft log has it, or its archive continues it.
- **Limit:** if only one voter has the entries that the copy lacks and it is unreachable, `backup follow` exits. It continues when it is started again with that voter running.
- **Test:** `TestVoterServesAnArchivedRestoreOnlyIfAClusterHasContinuedIt`.
