# Rollback resistance

## Problem

Raft assumes that a voter never forgets. Let nodes 1 to 3 commit a revoke, restore node 3 from a backup, and cut off 1
and 2: nodes 3 to 5 elect a leader that lacks the revoke, and nothing panics. Nothing on a disk can show that the disk
is current, because the backup holds the same bytes.

## Options known to be wrong

| Option | Why it fails |
|---|---|
| Resume under the old Raft ID | The case above. |
| A sync counter as the mark | Two forks of a disk reach the same count. A random token cannot be reached twice. |
| Founding IDs written by `init` | A disk restored to its first image votes with an empty log. |
| Cold start by making the winner the only voter | A winner that is then restored or cut off forms a second cluster. |
| Cold start only with fewer than three current voters | Three can be stuck in a joint membership and elect nobody. |
| Drop local data, then fetch | The dropped log can be the last copy of a write. |
| Recognize a common prefix by term and index | After a recovery with data loss, two histories can share both. |

[simulator.md](simulator.md) and [models.md](models.md) show which test catches each.

## Decisions

**One rule for every new ID.** The first plan had three mechanisms: a learner that starts Raft on its old log, Raft's
snapshot message for a lagging follower, and a snapshot that a cold start's winner pushes to the other four. They
collapse into one observation. If some current replica's applied membership contains my freshly drawn ID, that
membership was decided after I stopped, so that replica's applied history contains everything that I ever acknowledged.
I may then replace my data by it. A rejoin and a cold start differ only in who writes the membership entry, and a lagging
follower uses the same transfer under its existing ID.

Starting Raft on the old log under a new ID works in the library, but is not documented to, and the unapplied tail is
covered by no hash comparison. With the rule above that question never arises.

**Transfers are pulled, outside Raft.** Raft's snapshot message carries only the compaction index. The follower pulls
from a replica in its own site, which keeps a 355 MB image off the leader and the links between sites. The risk is that
the source is ahead of the leader that the follower still obeys: the follower would answer that leader with an index that
the leader does not have, and the leader would count it toward its own divergent entries. The transfer therefore carries
the source's term, and the follower adopts it.

**A fixed coordinator.** A symmetric protocol, in which each node commits to the five offers that it sees, can livelock:
each new offer changes the set and voids the IDs of those that had committed. A cold start needs all five nodes anyway,
so giving the first name the coordination costs no availability. Only the winner needs to see five commits. The other
four just wait for their ID to appear in a membership.

**Challenges.** A delayed request to retire would take a healthy node out of service, and a delayed join request would
replace a newer learner. Each request echoes a random value from the receiver's latest status, which lasts 2 s. Safety
does not depend on it.

**The first boot is not special, except for one field.** Five initialized disks found a cluster, but beside a disk with
history an initialized disk counts as empty. A first boot that stopped after the winner's entry would then leave four
"empty" disks and demand an operator. Each node therefore resolves its condition durably when it commits to the offers.

**A replica starts without its witness.** The first witness client refused to work without a page. That made revokes
depend on the witness after a restart. A replica that has read no mark never resumes an old ID, so it needs no page to be
safe: it waits 3 s, then rejoins.

## Wrong guesses

- Start-up synced a new token and then marked it. After a crash between a sync and its mark, a second such crash left the
  mark two syncs behind, and an intact disk counted as rolled back. The model found it. Start-up now marks first.
- A replica looked for its own removal only in a membership newer than its own. One that had applied its removal waited
  forever. The simulator found it in 3 of 6,400 seeds, each with a stale process competing for the same node.
- The simulator's first oracle demanded that no two replicas ever apply different entries at one index. A winner applies
  its founding entry while only its own disk has it, and that disk may be one of the two that are lost. Nothing of it is
  released, so the oracle was wrong, not the protocol.
