# Model checking

## Problem

Leases, the disk mark and the cold start are additions to Raft that no published proof covers.
Their failures need several rare events in one order, which random simulation may never produce.
The models in `spec/` follow the Go code and enumerate every order within small bounds.

## Results

Spin 6.5.2, exhaustive search, on a shared 32-core AMD EPYC virtual machine under other load.
`spec/run` took 69 s with two jobs. No case violates a property.

| Model | Bounds | States |
|---|---|---|
| leases | 3 voters, 2 entries, 1 round, 1 grantor restart | 1,816,557 |
| leases | 3 voters, 1 entry, 2 rounds, 1 return | 5,927,763 |
| leases | 3 voters, 1 entry, 2 rounds, 1 grantor restart | 7,532,949 |
| leases | 3 voters, 1 entry, 1 round, 2 grantor restarts, 1 holder restart, 2 returns | 4,711,171 |
| leases | 3 voters, 1 entry, 2 rounds, quorum rounds with no timing assumption | 512,776 |
| leases | 5 voters, 1 entry, 1 round, 1 grantor restart | 443,411 |
| leases | 3 voters, 2 entries, 2 rounds (run once: 146 s, `MEMORY_MIB=12000`) | 46,865,606 |
| voterswap | 3 voters, 2 swaps | 128,918 |
| voterswap | 5 voters, 1 swap | 345,886 |
| voterswap | 3 voters, 1 swap, a quorum round | 25,745 |
| voterswap | A quorum round with 5 voters; with 2 swaps (each run once: 10 s) | 1,882,405; 1,364,833 |
| diskmark | 5 syncs, 2 backups, 2 Raft IDs; any number of crashes, restores and witness restarts | 2,295,479 |
| coldstart | 3 nodes, 2 attempts, 1 election, 1 write, 1 restore or wipe | 1,774,723 |
| coldstart | 3 nodes, 2 attempts, 2 elections, 2 writes, 1 wipe | 2,511,980 |
| coldstart | 3 nodes, 1 attempt, 2 elections, 2 writes, 2 restores or wipes | 6,871,148 |
| coldstart | 5 nodes, 1 attempt, 1 election, 1 write, 2 wipes | 5,858,696 |

## One flaw found

A crash between a sync and its mark leaves the mark one sync behind, which the check at start
accepts. The first `verifyDisk` then synced a new token and marked it. A second crash between those
two steps left the mark two syncs behind, so an intact disk was judged rolled back. No answer
became wrong, but the node had to rejoin and counted as a lost disk in a cold start.

The flaw appeared when the code was transcribed against the property "crashes alone never make a
disk look rolled back", and Spin confirms it as `MUTANT_SYNC_BEFORE_REMARK`. `verifyDisk` now marks
the present token before it syncs.

## Mutants

Spin finds a violation in all 21. The last column is the number of states searched before it did.

| Mutant | Why it is wrong | States |
|---|---|---|
| `NO_BARRIER` | A lagging holder gets a lease after a write was released. | 2,788 |
| `NO_RELEASE_WAIT` | One replica shows a write that another may still lack. | 17 |
| `COUNT_EARLIER_ROUND` | Replies from before the check say nothing about a later write. | 4,673 |
| `BARRIER_AFTER_READ` | A paused check proves newer state than it read. | 8,749 |
| `WAIT_FOR_ARRIVAL_INDEX` | A holder catches up, then answers at its old index. | 140,553 |
| `ALWAYS_READ_LATEST` | Each new write to the key makes the check wait again. | 16,932 |
| `NO_RESTART_WAIT` | A restarted grantor clears an entry while a forgotten lease runs. | 37,978 |
| `RESTART_CLEARS_LAST_INDEX` | The same, by reporting its barrier as cleared. | 24,958 |
| `NO_RESTART_BARRIER` | A restarted grantor's barrier is below what it cleared before. | 41,411 |
| `NO_INCARNATION_KEY` | A restarted holder is credited with its predecessor's progress. | 10,061 |
| `RETURN_WITHOUT_ROUND` | A late return ends a newer lease that is still in use. | 6,088,247 |
| `LEAVE_BEFORE_RELEASE` | A holder still counts an old majority that shares no voter with the new one that releases. | 9,794 |
| `JOINT_COUNTS_OLD_HALF` | The same, for a holder that has applied the joint membership. | 4,139 |
| `COUNTER_TOKEN` | Two forks of a disk reach the same count. | 14,027 |
| `SEND_BEFORE_MARK` | The old mark vouches for a disk that lacks a sent promise. | 1,361 |
| `SYNC_BEFORE_REMARK` | The flaw above. | 1,906 |
| `SOLE_VOTER` | The winner commits on one disk. | 121,881 |
| `DISCARD_BEFORE_TRANSFER` | The winner holds the only copy when its disk is restored. | 6,977 |
| `MAJORITY_OF_OFFERS` | A majority may share only a restored disk with a write's majority. | 1,422 |
| `NO_COMMIT_PHASE` | Nodes that offered rejoin the old cluster, which commits after the winner's offer. | 122,019 |
| `RESTORE_KEEPS_RAFT_ID` | A voter that has forgotten a write elects a leader without it. | 365 |

`NO_COMMIT_PHASE` passes with one write and one election; its case uses three of each. The bounds
of the verified cases are lower than that, so they could miss a flaw of similar depth.

One mutant was inconclusive and is not kept: not storing the founding term at the commit. With
2 attempts, 2 elections, 2 writes and a restore, the search reached 2 GiB without a violation. The
models thus do not show that this rule is necessary.

## Making the lease model fit

The first version had no message queues already, yet five of its seven cases exceeded 2 GiB. Four
reductions went in together, so their separate gains are not known: sorting the grantors after each
step, stopping once the check has answered, allowing no step between loading the View and reading
the clocks, and leaving out replies without a lease that no check can count.

| Case | States before | After |
|---|---|---|
| 5 voters, 1 entry, 1 round | 6,266,579 | 48,383 |
| 3 voters, 2 rounds, quorum rounds only | 8,459,902 | 512,776 |

Breadth-first search would give shorter counterexamples, but Spin refuses it for models with
`hidden` variables.

## The voter swap

The lease model is near its memory limit, so the swap has its own, with one bit for each reply and no rounds. It found no flaw. Its five cases
add 11 s of work. Compiling the exhaustive cases with `-O2` pays for that: the longest lease case went from 25 to 17 s. Run once,
side by side on a busier machine than above, `spec/run` took 124 s before both changes and 119 s after.

## Gaps

No model combines a voter swap with restarts, or covers any liveness property other than the bound on a
check's wait and the mark's behavior under crashes. Nothing checks mechanically that a model matches the code.
