# An independent review of the isolation between callers

The descendant filter, the larger batches, forwarding, the rank order and the pacer were reviewed by a model that had written none of them.
It found no wrong answer. It found five floods with which one caller stopped or stalled others, and three of them need no credential.
Earlier [reviews](check-plane-review.md) sent expensive work through client libraries. These floods write cheap requests to a socket as fast as it takes them.

## Method

A dev cluster runs on one 8-core AMD EPYC VM, with the default round trips, a few thousand grants and **one** core for each node. The flood lasts 5 s, and has its own core and source address.
On another core, a probe sends 300 checks, 20 quorum checks, 5 grants and 5 revokes a second through the SDK. It also opens 10 direct streams a second to one node, each for one check.
When idle, its check p99 is 0.6 to 1.2 ms, its slowest revoke takes 105 to 213 ms, and a new stream takes up to 14 ms. Each run starts a new cluster, and the two builds alternate.
Between them lie all fixes below and the new rank order, so the table does not show each change alone.

## Results

Cells list three runs. The last flood ran once, for 8 s.

| Flood | Build | Failed checks, of 2,300 to 3,600 | Check p99, ms | Slowest revoke, ms | Slowest new stream, ms |
|---|---|---|---|---|---|
| Anonymous gRPC calls that are reset at once, 100 connections a node | Before | 699, 181, 473 | 3,001, 1,829, 1,706 | 4,677, 3,928, 3,522 | 847, 890, 663 |
| | After | 0 | 4.0, 3.6, 3.4 | 154, 152, 184 | 53, 54, 85 |
| Anonymous pipelined `/readyz`, 100 connections a node | Before | 815, 120, 391 | 1,927, 3,000, 3,000 | 3,007, 2,708, 2,168 | 4,547, 4,775, 4,537 |
| | After | 0 | 3.4, 2.5, 3.7 | 132, 129, 127 | 22, 19, 26 |
| Anonymous HTTP/2 requests to the JSON port that are reset at once, 100 connections a node | Before | 898, 897, 1,285 | 3,001 in each | 4,904, 5,278, 5,415 | 5,036, 5,532, 5,301 |
| | After | 0 | 3.2, 3.6, 2.8 | 260, 268, 442 | 88, 112, 83 |
| Quorum checks of a caller without a role, 8 direct streams a node | Before | 0 | 35, 24, 27 | 753, 760, 571 | 3,121 or more, 6,275, 6,688 |
| | After | 0 | 14, 14, 15 | 144, 151, 191 | 60, 76, 54 |
| Reset gRPC calls of a caller without a role, 5,000 connections to one node | Before | 0 of 6,800, as the SDK has four other nodes | 1.0 | 559 | 6,677 or more |
| | After | 0 | 1.4 | 356 | 1,105 |

Before the fixes, the term changed in all nine runs of the first three floods. Afterwards it changed in none. In the fourth, the p99 of the probe's quorum checks fell from 1.8 to 2.0 s to 105 to 108 ms.

## Causes

The figures in this section are single runs against one node, on a shared machine.

**The pacing of readers did not engage.** A reader waits only while steps occupy every processor, and a canceled or refused call takes no step. A profile showed 17,000 goroutines, most of them handlers that had barely begun.
A reader now always yields while it holds its processor, so that the others queue in admission (`TestPacedReaderLetsItsHandlersRun`). The median of a new connection fell from 541 to 17 ms.
The first guess was the kernel's TCP memory, whose counters showed no pressure. A rate limit on canceled calls was rejected, because a client that has fallen behind cancels everything, and would never catch up.

**The JSON port paced only authenticated requests and pages.** Probes, refusals, `OPTIONS *` and HTTP/2 frames now wait too (`TestAnonymousHTTPInputWaitsForAProcessor`).

| HTTP/2 frames | Median of a new connection |
|---|---|
| 30 µs charged for each KiB | 2.9 s beside 100 connections |
| 500 µs | 70 ms beside 100, and 175 ms beside 1,000 |
| Also with the weight of handshakes, if anonymous | Beside 1,000, most did not finish, and the term changed |
| Also closed after a wait of 5 s, instead of read after 1 s | 20 ms beside 1,000 |

**A timeout bypassed the pacing.** After a second, each gRPC connection could start 16 calls, so a caller's share grew with its connections. Those reads now have a common rate (`TestTimedOutReadersContinueAtABoundedRate`).

**The socket between the check process and its replica was one queue.** A caller could put thousands of requests ahead of the others' racing checks and handshakes. It now waits for a barrier after
each 32 (`TestForwardedChecksOfOneCallerQueueInTheCheckProcess`). A limit on unanswered requests was rejected, since those also wait for rounds, and it would cap a replica without a lease far below its processor's capacity.
A handshake also releases its processor before it asks the replica. That has no test, and was not measured alone.

**Batches of 32 had halved a query's budget.** They still shared one slice, so checks of 33 steps counted as expensive. A resource that 24 groups can read was enough. Each 16 queries now add a slice (`TestFullBatchOfOrdinaryQueriesIsWithinBudget`).

## What stopped nobody

Thirteen more floods ran once each after the fixes. They sent settings frames, handshakes, gRPC streams, quorum checks with resets or short deadlines, single writes, batches and refused removals. The probe failed no call, and the term did not change.

`TestWideNestingChangesNoDecisionOfAConcurrentReader` compares batches with the reference model beside the writer, reclamation and checkpoints, in graphs that overflow the filter's propagation.
It caught each of three mutants of the filter. All of 100 seeds pass. Its first version applied five entries within one step of a checkpoint, which 21 seeds rightly refused as too fast.
On real processes, 126,720 checks followed the nesting or removal of a group below 100 or 200 others, while check processes were paused 108 times. None was wrong or failed.

The rewording of the guarantees changed no meaning.

## What remains

- A flood of quorum checks still raises the others' check p99 to 14 ms, against a target of 5. With 100 streams a node that reconnect every 200 ms, it was 63 ms. The likely cause is that encoding a forwarded request is charged to no turn.
- Four concurrent batches of 1,000 checks gave a p99 of 7 to 8 ms in one run.
- The slowest revoke took over twice its idle 105 ms beside HTTP/2 resets (442 ms), thousands of connections (356 ms) and bulk writes (269 and 348 ms), and up to 247 ms in three other floods.
- A replica's RSS rose from about 80 to 489 MiB beside 5,000 connections, and to at most 310 MiB in the table's other floods.
- The cost of the added yield for ordinary calls outside the loops was not measured, nor that of the barrier for a replica without a lease. Agents and bearer tokens were not flooded.
