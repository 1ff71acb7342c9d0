# A voter that resumed its Raft ID dropped the nodes that `node sync` had written

- **Found by:** an independent model tester of the core.
- **Symptom:** a replica crashed, the other four rotated their keys, and `node sync` updated every file. After its start, the replica connected, then refused all four peers and never became ready.
- **Cause:** the [file took precedence](restored-disk-ignores-node-sync.md) only until the node had a Raft ID. It then pinned its disk's retired keys again, before the rotations had arrived.
- **Fix:** the file also takes precedence at a member, until that has applied the read index of a confirmed round. The floor alone cannot end it, because a data loss or a restore can leave the floor before `nodes_as_of`.
  The first version used only the file's keys. Another model tester showed that it refused a voter that was within a rotation, whose former key the file omits. A member now accepts its disk's keys too, as it did before.
- **Cost:** the file does not tell a rotation from a replacement, so a third model tester showed that the voter still accepts a replaced key until it has caught up (`TestKnownIssueResumedVoterAcceptsAReplacedKeyUntilItHasCaughtUp`).
- **Remains:** in a clock outage the floor stands still, so a file and a disk of one outage have the same time. Preferring the file then would readmit a key that the disk knows to be retired. A log index in the file was not tried. Another `node sync` after the outage ends it.
- **Tests:** `TestResumedVoterUsesItsSyncedNodesUntilItHasCaughtUp`, and `TestKnownIssueSyncWithinAClockOutageIsIgnored` for what remains.

Version 0.5.0 orders the file and the disk by generation, which ends the two remaining cases: see [the trust record](../decisions/trust-record.md).
