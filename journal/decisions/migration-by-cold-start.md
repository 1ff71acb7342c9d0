# Old formats are replayed, and never served

## Problem

Version 0.4.0 could share a cluster with versions 0.2.0 and 0.3.0, and serve in formats 1 to 3. That took branches in the protocol, SCIM, the SDK, the doctor
and the history checker. It also left open bugs that only mixed clusters have: a memory image of an old voter undid a revoke, an old voter spread a clock step,
and a rollback or an old voter's hung disk stopped the service.

## Options

| Option | Result |
|---|---|
| An offline command converts each disk | Replicas stop at different indexes, and an entry's outcome depends on the format. Each would convert at its own index, and they would diverge. |
| Nodes resume Raft, the leader raises the format, and nobody answers before that | Three voters would suffice. But Raft would still run without sync leases and early commits, and every path that answers would need a gate. |
| **A node with an old state holds no Raft ID, and a cold start raises the format** | Chosen. One condition in one place. A cold start already agrees on the longest log and appends an entry. It needs every voter, and usually `confirm-disks`. |

Such a node also refuses peers of version 0.4.0. They could keep the cluster in format 3, and the node would then rejoin and give up its ID forever.
The cost: a disk from before format 4 cannot rejoin a cluster that still has nodes of 0.4.0. An empty disk can.

The cold start of a new or migrating cluster ignores check replicas that it has not heard. Before, one absent check replica kept a new cluster in format 1.

## What stays

- The rule that overrules the messages of a memory image from before sync leases. An image of version 0.4.0 in format 3 still passes the format check.
  The simulator's `FirstSyncLeaseIndex` gives its two tests the same start of the sync leases that the rise to format 4 had.
- One unused byte in each saved link and 16 in the witness page, because a rolling upgrade reads the page of version 0.4.0.

## Wrong guess

The first process test restarted replica and witness together, and expected service without an operator. That loses the witness page, as a reboot does,
so the cluster rightly waited. The documented procedure includes `confirm-disks`, and the test follows it.
