# The simulator and its mutants

## Problem

The failures that matter need several faults within a few hundred milliseconds: a restore behind a
partition, a restart inside a lease, a pause between two instructions of a check. Real processes
reach them rarely, cannot replay them, and have no true time to compare a clock with.

## Design

`protocol.Node` starts no goroutine and reaches the world through an `Environment`, so the simulator
runs it unchanged, with real Raft and the real storage and state code on an in-memory volume. One
event heap is the only thread.

- Raft draws its election jitter from `crypto/rand`. `testing/cryptotest` seeds that for the whole
  process, so Raft needs no fork, but parallel seeds need processes.
- A keyed hash stands in for Ed25519.
- A check pauses by running the event loop from inside its own clock read.
- Each run enables a random subset of the fault kinds, so rare pairs are common in some runs.
- The log is 8 KiB in three runs of four, so that transfers are frequent.
- Liveness is judged, because a system that refuses everything is safe. After the faults, two voters
  get one more that is never repaired, and all other nodes must serve at the first attempt. One run
  in five confines all its faults to those two voters and skips the last repairs.

## Mutants

Each mutant is an overlay edit (`test/mutants`). It counts as caught only by the failure that the
wrong version is known for. "Seed" is the first of seeds 1 to 50 with that failure, in one survey; a
dash means none. A number in parentheses counts the seeds that failed in another way, which was not
examined. "Stale allow" means that a revoked grant was allowed.

| Mutant | Caught by | Failure | Seed |
|---|---|---|---|
| The leader trusts its leadership | `PausedReplicaAnswersNothingStale` | stale allow | 3 |
| No release wait | `RevokeIsInvisibleWhileAnIsolatedHolderHasALease` | stale allow | 1 |
| Only the acknowledgement waits for the release | the same | stale allow | 5 |
| No restart wait | `RestartedGrantorsHonorForgottenLeases` | stale allow | - |
| A restarted grantor reports its last index as cleared | the same | stale allow | - |
| No barrier | `HolderWithoutTheLogAnswersNothingStale` | stale allow | 2 |
| No restart barrier | the same | stale allow | - (2) |
| A lease return without a round | `DelayedReturnCancelsNoLaterLease` | stale allow | - |
| No incarnation key | the same | stale allow | - (1) |
| A round sent before the check counts | `PausedReplicaAnswersNothingStale` | stale allow | 4 |
| A check waits for the index applied at its arrival | `CheckAnswersFromTheStateThatItsRoundProved` | stale allow | 1 |
| Barriers compared with a later index than the grants | the same | stale allow | - |
| No second clock read | seeds | the interval misses true time | 5 |
| Valid grants denied at one index in 100 | seeds | wrong refusal | 1 |
| Every check refused | seeds | a healthy node refuses | 1 |
| Needless `VALIDITY_UNCERTAIN` | seeds | the reason is not true in the interval | 1 |
| Floor from the local witness alone | `SmallLieOfTheLeadersWitnessCannotMoveTheFloor` | floor ahead of true time | 27 |
| The smaller elapsed time, everywhere | `IsolatedReplicaWithOneBadTimebaseNeverAllowsARevokedGrant` | the interval misses true time | 49 |
| The smaller elapsed time, for a held lease | `PausedReplicaAnswersNothingStale` | a read misses a revocation | - |
| Caller timebase ignored | `UnnoticedFreeze` | stale allow | - |
| Clock read before queueing | `WriteHeldBeforeTheSequencerIsRefusedWithoutNewEvidence` | a grant on dead evidence | n/a |
| Witness sequence checked at apply | `WritesSucceedAcrossALeaderChange` | an honest write fails | n/a |
| A restored disk keeps its Raft ID | `RestoredVoterFormsNoMajority` | stale allow | - (16) |
| Founding Raft IDs written by `init` | the same | stale allow | 16 |
| A counter as the disk mark | `DiskFromAnotherForkCannotResume` | resumes under a retired ID | 20 |
| A prefix confirmed by term and index | `RejoinDiscardsAForeignHistory` | a foreign grant allows | - |
| Local data discarded before the transfer is durable | `InterruptedColdStartKeepsEveryCopy` | one lost disk becomes five | - |
| The cold start's winner restarts as the sole voter | `IsolatedFounderDecidesNothing` | an acknowledged revoke is lost | - (2) |
| Cold start only with fewer than three current voters | `ColdStartEndsAJointMembershipWithoutAMajority` | never ready | 20 |
| Finding 5 restored | `LeaderReachesEveryVoter` | a healthy node refuses | - |
| Finding 6 restored | `LeaderWithAHungDiskHandsOver` | a rejoin never completes | - |
| Finding 7 restored | `TransferThatRaftOvertakesIsDiscarded` | panic | - |
| Finding 8 restored | `ElectionSucceedsWhenOnlyTheNewVoterHasLeftTheJointMembership` | healthy nodes refuse | - |

"n/a" marks a failure that only the scenario's own assertion names. Three wrong versions have no
literal counterpart in this code:

- Raft's `ReadOnlyLeaseBased` would change nothing, because no read goes through Raft. The first
  mutant is its equivalent: a leader's lease lasts until its ticks depose it.
- A counter compared for equality, beside the Raft ID, seems harmless here, since the only sync on
  which two forks can agree is the empty one at start-up. That is reasoned, not tested. The mutant
  is the natural counter: a disk is current if its count is not below the mark.
- Within the fault model, two histories never share a term and an index. The scenario takes a disk
  from a clone of the cluster.

Fifty random seeds miss about half of the mutants. The defenses overlap: a replica refuses after
500 ms without a confirmed round, and evidence dies after 1 s, so most lease bugs show only within a
window of a few hundred milliseconds. A large seed count is therefore evidence about the common
interleavings, and each rule needs its own scenario.

Two misses were the simulator's fault:

- The floor from the local witness passed 100 seeds. The oracle compared the floor with true time
  when an entry was applied, and by then a lie of 20 ms had become true. It now also looks when the
  leader syncs the entry.
- The restored disk under its old ID passed 50 seeds. Backups were a fault kind of their own, so
  most runs could restore only the image from `init`. With a backup before every fault, and a
  restore behind a partition as one compound fault, 16 of the 50 fail.

## Findings

1. **The index in a check's response.** The first run showed that reporting the applied index breaks
   the real-time order of indexes. A response now carries the released index.
2. **A replica that applied its own removal never retired** (seeds 3538, 3901 and 5446 at the time).
   `isSuperseded` had `>` for `>=`.
3. **A second crash between sync and mark** left the mark two syncs behind, so an intact disk looked
   rolled back. The Promela model found this one. A start now marks before it syncs.
4. **The hash oracle was wrong**, not the product: a founder's unreleased entry may be lost with its disk.
5. **Leadership moved to a node with a broken link.** The leader cost left out unreachable voters, so
   the node that could not reach the farthest one looked best, led, and cut that voter off from the
   log. At least 11 of 400 seeds failed once a broken link could be permanent. Each voter that
   answers no lease round now adds a penalty.
6. **A leader with a hung disk kept leading.** Followers commit without it, so Raft keeps it, but
   it applied nothing and completed no rejoin. A replica that confirms no round now has the highest cost.
7. **A panic after a discarded transfer.** If Raft overtook a follower's transfer, it restarted from
   the stored commit index, which is saved only with entries and can be below the applied index.
8. **An election deadlock after a swap.** Raft changes membership when it applies an entry. If only
   the new voter had learned that the leave was committed and two others then failed, the remaining
   two lacked a majority of the outgoing half, and their longer logs denied the new voter their
   votes. A replica that is joint and leaderless now takes the commit index from a peer's transfer.

Findings 5 to 8 came from reading the code, and each was reproduced before its fix. No seed had shown
6, 7 or 8. The same reading found no safety violation in the restart barrier, in leases across swaps
or in stale processes that compete for one node name. With two voters faulty for good, no check at a
healthy node waited for the 3 s of its timeout.

Two things are known by reasoning and left as they are:

- A replica that missed three rejoins, and returns during an election of 700 ms or more, can trigger
  a cold start that was not needed. It is safe, and starts only while all five voters answer.
- Callers are authenticated against applied state, not released state. One replica can thus refuse
  a certificate shortly before the others do, but none accepts it after the acknowledgement.

## 100,000 seeds

Seeds 1 to 100,000 pass on commit 8b82e93, with 420,543,093 checks and 25,632,346 acknowledged writes. They took five minutes on 200 cores.
Two earlier large runs did not pass. Three of 64,000 seeds showed errors of the simulator ([independent-check.md](../bugs/independent-check.md)). Three of
100,000 then panicked in Raft, because the log was compacted past the index that Raft knew to be applied.

Seeds 1,000,000 to 1,099,999 pass on commit d2fbc7d, in seven minutes on 128 cores. On 45ebf59, seeds 1016002 and 1077793 had failed, without a wrong answer.
In both the leader could not reach one voter, and a stale process kept the membership changing. The leader's handover failed once: Raft ignores it at a
successor with an unapplied membership change, and in the other seed the successor was the node being replaced. The leader then waited its whole 3 s again, so the
voter refused checks for 7.1 s, against a limit of 7. The first retry now comes after 1.5 s. The counts below are those of 8b82e93.

Faults: broken link 93,166; corruption 93,642; crash at the next sync 102,623; crash between sync and mark 58,251; failing
disk 104,591; graceful stop 103,135; host clock rate 64,633; host clock step 64,796; hung disk 108,206; inbound partition
125,658; isolate 125,264; kill 124,587; kill all 98,130; machine freeze 17,861; one-way partition 94,531; outbound partition
125,132; partition 93,716; pause 99,465; pause inside a check 178,674; reboot 126,975; reboot all 97,645; restarts around an
isolated holder 96,032; restore 93,317; restore behind a partition 96,041; slow disk 104,211; stale process 29,843; truncated
transfer 2,168; unreliable network 94,821; wipe 91,221; witness drift 64,797; witness mode 64,480; witness offset 64,992;
witness restart 124,551; witness uncertainty 64,697.

| Recovery path | Count |
|---|---|
| founding the cluster from this node's log | 146,462 |
| handing over the leadership cause=clock | 22,875 |
| handing over the leadership cause=lag | 3,024 |
| handing over the leadership cause=placement | 64,132 |
| handing over the leadership cause=stop | 14,324 |
| received a transfer cause=catch-up content=entries | 5,324 |
| received a transfer cause=catch-up content=image | 39,924 |
| received a transfer cause=cold-start content=entries | 548,951 |
| received a transfer cause=cold-start content=image | 21,722 |
| received a transfer cause=rejoin content=entries | 192,797 |
| received a transfer cause=rejoin content=image | 144,908 |
| retired the Raft ID cause=cold-start | 29,860 |
| retired the Raft ID cause=superseded | 18,917 |
| the disk is older than the disk mark | 32,062 |
| the disk mark proves the disk current; resuming | 774,463 |
| check falls back to a quorum round | 2,353,270 |
| check repeated at once | 106,632 |
| check waits for a release | 29,692,341 |
| disk lost during cold-start | 12,372 |
| disk lost during recovering | 59,970 |
| disk lost during rejoining | 22,237 |
| disk lost during starting | 141 |
| halt after a failed write | 37,551 |
| lease return | 2,305,765 |
| service required without any repair | 18,720 |

## Cost

A seed takes about 0.3 to 0.5 s of one AMD EPYC core.

## Sweeps with groups and agents

Each sweep ran on 256 cores. The 16,640 further seeds are 2,560 each with `-groups` and `-bundles`, 5,120 with agents, and 3,200 with agents and each flag.

| Code | Seeds | Failures |
|---|---|---|
| 3602d39 | 1 to 100,000, and the 16,640 | 16974, a stale read, and 37326, a panic ([memory-images](memory-images.md)); 28712, a late handover ([failover](failover.md)) |
| f2c7ec4, with those fixed | The same | None |
| f2c7ec4 | 1,000,000 to 1,099,999 | 1080089, another stale read beside a memory image; 1058529 |
| With 1080089 fixed | 96,875 of the same, and 3,100 with agents; one machine was stopped before it finished | 1058529 |

Passing the seeds that prompted a fix proved little: the next range found a second cause of the same wrong answer.

Seed 1058529 was [fixed later](partial-partitions.md). The leader's failing disk ends its process 4.6 s after the last fault is injected. The next leader has a broken link to c1,
and hands over after the usual 3 s. c1 therefore still refuses calls at the simulator's limit of 7 s. No answer is wrong.

## The sweep after the stricter rules for images

It ran at 2d9fd81 on 640 cores, in under four minutes.

| Seeds | Failures |
|---|---|
| `TestSeeds`, 1 to 100,000 | 34590, 76354 and 81929 |
| With agents, 1,000,000,000 to 1,000,004,999 | None |
| With `-groups`, 1 to 5,000 | None |
| `TestImageSeeds`, 1 to 5,000 | None |

No answer was wrong, and all three are fixed. In a second sweep of the 100,000, after the first fix, only the other two failed.

- **76354.** b1 and b2 are restored while the swap of a1 is in its joint membership. a1 has applied index 56, and the joint entry is 57, so it takes itself for a learner.
  It still names c1 as the leader 16 s after the last repair, and as the coordinator it begins no cold start. The first guess was that a learner has no timeout for its leader, which is wrong.
  It has one, but c1's pre-votes kept restarting it. That the seed passed after the fix proved nothing, because its trace changed from 9.6 s on. With the fix enabled only after the hang had begun,
  the trace stayed the same, and the cold start followed. Without the fix, three of the eight cases of `TestPreVotesOfAFormerLeaderPostponeNoColdStart` fail.
- **34590.** a2 leaves a cold start without trusting the founder b2. Then its messages to a1 and b1 are blocked. Trust needs a round with a majority that excludes b2, and only c1 answers.
  The first guess was that the cold start had omitted b2, but a log of each link's state showed all links trusted. A second later b2 received a duplicate from before both had rebooted.
  It was addressed to b2's previous epoch, which happened to be higher than the new one, so b2 restarted the counter. Only a change of the peer's epoch waited for an idle link; now both do.
  `TestMessageOfAnEarlierBootCostsNoTrust` shows it. Epochs that rise across boots were rejected, because a restored disk has no counter to derive them from.
- **81929.** The leader's disk is slow, and its term does not change. Eight retries of one suspended caller stay undecided, and a further attempt gets `UNAUTHENTICATED`. Each was sent to the same leader again
  after 750 ms, and an unrecorded refusal of a write with two copies counts as an unknown outcome. The leader now confirms the proposals that it has, so none is sent twice (`TestSlowWriteKeepsItsRefusal`).
  Two options were rejected. A leader that sequences each proposal once in its term would leave an origin without a result that a transfer has skipped. An inquiry before each copy needs three messages to repair one loss.

With `-bundles`, seed 1000000009 then showed why that leader was slow for so long. A leader handed over only after 500 ms without a confirmed round, which takes a second without an apply.
One whose tasks took 250 or 450 ms kept leading, and since the sequencer admits writes only as the leader applies earlier ones, a burst of retries needed over 5 s. A leader now also hands over
once it has mostly trailed a majority by 400 ms for a second (`TestLeaderWithASlowDiskHandsOver`). The 125 ms at which a replica refuses checks was rejected as the limit, because a bulk load aims at a queue of 175 ms.

Receipts were first separate messages, which shifted the random draws of `TestBulkLoadCostsASlowVoterNoLease`, and it failed. Over seeds 1 to 6 its load took 5.3 to 6.5 s with them and 5.4 to 6.4 s without,
and the test allows 6 s. So the pacer reached 74% to 90% of a slow voter's rate, and met the test's 80% only for some seeds. It was [changed afterwards](bulk-pacing.md). Receipts now travel in messages that are sent anyway.

## The sweep after those fixes

It ran at 25fb928 on 256 cores, in under eight minutes, and no seed failed. That commit also has the lease back-off and the pipelined bulk load.

| Kind | Seeds |
|---|---|
| `TestSeeds` | 1 to 100,000 |
| With `-groups`, and `TestImageSeeds` | 1 to 5,000 each |
| With `-bundles` | 1 to 2,000 |
| With agents | 5,000 from 1,000,000,000, and the first 2,000 also with `-bundles` |
