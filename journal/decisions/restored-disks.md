# A restored majority, and an abandoned history

## Problem

Three cases served a revoked grant without any warning. Each was reproduced in the simulator, and the first two on processes.

1. After an accepted data loss the cluster founded at the survivors' highest term plus one. The three lost disks had reached a higher
   term. One restored copy of them, which is within the model, won the next cold start.
2. A reboot erases the disk mark, so three restored disks looked intact.
3. A replacement looked current from its transfer on, while the old machine could still acknowledge writes.

Random faults had found none: the simulator never exceeded two lost disks, and never continued after an accepted loss.

## The abandoned history

| Option | Verdict |
|---|---|
| A history ID, and the majority's ID wins | Needs no clock. But an interrupted founding leaves the ID on one disk, so all five must store it when they commit, and failed attempts then split the majority. |
| Never let a disk that is known to be old win | Misses a whole-machine restore. It also changes who wins, and two versions that disagree on that found two clusters. |
| Raise the term by a large constant | Fails for two losses: the second starts from survivors that never saw the first, and lands on the same term. The mutant shows it. |
| Raise it to the recovery certificate's issue time in microseconds, and by at least a million | Chosen. The certificate is new for each loss and already in the offers, so every node derives the term without a witness. Microseconds stay below 2^53, which metrics need. |

Only a CA whose dates do not advance, together with two losses, defeats it. The directory of nodes that recovery statuses carry had the
same fault: the abandoned history's higher index brought back its keys and addresses. It is now ordered by term first.

## The saved mark

A token is random, so a lagging copy of it cannot be compared with a disk. The token now starts with a tag and a sync count. The mark
keeps its length, so the first release still resumes from it after a rollback. Two rules came from the runbook's advice to attach the
right disk after a start with the wrong one:

- The count continues from the saved one. Otherwise the start with an old disk overwrites the evidence, and the same restore passes a second time.
- Only syncs under a Raft ID count. Otherwise that start raises the count past the right disk's, which then looks old.

The first plan had the witness process write the file. A dead witness would then let the mark lag without bound, or block revokes where
the mark must be durable. So the replica writes it.

**Wrong guess: a lagging mark in storage beyond restore proves a disk current.** A backup taken after the last save passes, and lacks
acknowledged writes. Spin finds it in 2,599 states. A proof needs the mark to be durable before the acknowledgement, so the declaration
moves the save onto the write path. It must also override the page, which is stale after a start without the witness.

| `go test ./internal/replica/witness -bench MarkFile`, 3 runs on a busy virtual machine | Added to each append |
|---|---|
| Default | 108 to 112 ns |
| `saved_mark_beyond_restore` | 181 to 212 µs, one `fdatasync` |

The effect on the latency of a write was not measured.

## The hold

A whole-machine restore brings back the saved mark too, and only the time gives it away.

| Option | Verdict |
|---|---|
| Hold every cold start | No gap, but every reboot of three nodes needs a person with the CA's key. `"max_unconfirmed_outage": "1ms"` selects it. |
| Hold if the newest floor is old | Two recent disks that missed the last revoke hide three snapshots of any age. It is a mutant now. |
| Hold unless three disks are each proved or recent | Chosen. A running cluster always has three recent disks, so a plain reboot is held no more often than by the newest floor. |

Two minutes is a judgement: enough for a reboot and the load of 3M grants, and short for taking and restoring three snapshots. The time
is the third-lowest of the witnesses, so two that were restored with their machines change nothing. Without three the hold stays.

The confirmation needs a new certificate for the same reason as the acceptance of a loss. It names the five processes that ran when it
was given: one that stayed in a survivor's memory would have covered a restore made afterwards.

The first release sends no evidence. Holding for it would leave an old coordinator that ignores the hold, so there is none until all five are upgraded.

## The unfinished replacement

| Option | Verdict |
|---|---|
| The leader ignores the old ID once the learner is admitted | Entries can commit between the admission's index and its apply, so a gap remains. |
| The disk counts as lost until the swap | Forces a data loss on an operator who did stop the old machine. |
| The disk counts as unverified until the swap | Chosen. The operator knows which it was. |

A clone with current data is never marked, because it looks like a reboot, and a rebooted node must count during its rejoin.
