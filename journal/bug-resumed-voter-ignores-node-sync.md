# A voter that resumed its Raft ID dropped the nodes that `node sync` had written

- **Found by:** an independent model tester of the core.
- **Symptom:** a replica crashed, the other four rotated their keys, and `node sync` updated every file. After its start, the replica connected, then refused all four peers and never became ready.
- **Cause:** the [file took precedence](bug-restored-disk-ignores-node-sync.md) only until the node had a Raft ID. It then pinned its disk's retired keys again, before the rotations had arrived.
- **Fix:** the file also takes precedence at a member, until that has applied the read index of a confirmed round. The floor alone cannot end it, because a data loss or a restore can leave the floor before `nodes_as_of`.
- **Cost:** none.
- **Test:** `TestResumedVoterUsesItsSyncedNodesUntilItHasCaughtUp`.
