# An independent review of the check plane and the group search

The event loops, the check process and the search from the smaller side were reviewed by a model that had written none of them.
It found no wrong answer. It found four ways for one caller to delay others, and three mutants of the index that no test caught.

## Method

The load figures come from a dev cluster on one 8-core VM, with the default round trips and **one** core for each node (replica, check process and
witness). A probe sends 300 checks, 5 grants and 5 revokes a second through the SDK. When idle, its check p99 is 0.6 to 1.3 ms and its slowest
revoke takes 92 to 141 ms. The database holds only what a scenario loads, so none of this was measured at 3M grants.

## The known expensive callers

Each row is one run, before the fixes below, and gives its worst phase. The probe failed no call, and the leader did not change.

| One caller | Probe's check p99, ms | Slowest revoke, ms |
|---|---|---|
| Is in 40 groups with 16 shapes each, and sends batches of denied checks | 3.3 | 102 |
| Reaches 2,000 groups that each hold an action set | 3.1 | 101 |
| Reaches 20,000 groups, and delegates 64,000 shapes | 3.1 | 212 |
| Adds and removes one member 50,000 times | 2.6 | 200 |
| Nests a group with 20,000 descendants; sends batches of 10,000 delegations as a member of up to 4,096 groups | 2.1 | 213 |
| Delegates 10,000 times from large action sets | 2.5 | 280 |

In four rows the slowest revoke took 200 ms or more, always beside a batch of thousands of writes.

## A worse case

In those rows one side of each search is small. Here a subject reaches 10,000 groups, and a second user delegates one grant to 10,000 other groups.
Neither has a role. A denial then takes 12 to 16 ms.

### Thousands of single checks

The subject keeps 6,000 unary checks in progress on 60 clients for 8 s. The cells are three runs, on three VMs that each ran the three builds in turn.
The probe has a process and a core of its own. A replica's RSS is about 240 MiB before.

| Build | Probe's check p99, ms | Slowest revoke, ms | Highest RSS, MiB |
|---|---|---|---|
| Before | 196, 4.7, 360 | 752, 391, 977 | 557, 722, 580 |
| A search waits for its caller's turn before its first slice, and keeps its rank between slices | 4.1, 3.8, 3.2 | 245, 400, 326 | 308, 332, 355 |
| Also, the first attempt is scheduled once its caller has a backlog | 5.1, 4.5, 5.6 | 160, 140, 128 | 331, 345, 343 |

Each check used to run two slices on its own goroutine before admission saw it. Thousands of those filled Go's run queue, in which the lease rounds
waited, so that replicas answered `CLOCK_EVIDENCE_STALE`. Each waiting check also held the memory of a search that had begun.

The same flood through streams gives a p99 of 4.0 to 7.7 ms and revokes within 142 ms with all three builds. Only its memory improved, from up to 796 MiB to 358.
The middle build also has the change of the next section, and stops a call on a loop after two slices in total instead of 17. Neither applies to a single check, and the latter was not measured alone.

A wrong first reading: with the probe in the load generator's process, the first fix seemed to gain nothing for checks (p99 485 ms, then 578). That run also had
stale clock evidence after the first fix, which led to the second.

### Cheap checks in the same message

Once a check exceeded its budget, the later checks of its slice counted as expensive too, and were answered with it. The SDK puts the checks of unrelated users
into one message, so one user of a service could delay the others, and suppress their hedges. A stream now repeats such a slice one check at a time.
In one run, the last of 20 cheap checks behind an expensive one took a median of 906 ms before, and 2.6 ms after. The discarded attempt still counts in `lease_check_count`.

## A loop that waited for the replica

Verifying a token on a connection that is still anonymous asks whether the credential is valid. In the check process that can be a call to the replica, and it ran on the loop.
A connection stays anonymous if its subject already has its share of the listener. Such a message now leaves the loop (`TestValidationOfATokenBlocksNoLoop`).

## The check process under faults

These tests use real processes, and all but the last run under load with the history checker. A test proves that the check process gave an answer by getting it while the replica is paused.
None found a fault.

| Case | Test |
|---|---|
| Each process killed or paused alone, also under `may-freeze` | `EitherProcessOfAReplicaFailsAlone`, and 16 random sequences |
| A paused replica with both timebases frozen | `CheckProcessOnFrozenClocksGivesNoStaleAnswer` |
| No exit notice while the lifetime pipe is open; a graceful stop | `CheckProcessEndsBeforeItsReplicaIsReportedGone` |
| The VMClock fence | `CheckProcessAnswersNothingAfterASnapshot` |
| An image replaces the index under a running and a paused process | `CheckProcessFollowsAReplacedIndex` |
| A stall | `StalledCheckProcessIsReplaced` |
| Role removal, suspension, certificate revocation, a retired authority and its last caller | `CheckProcessRefusesACallerOnceItsAccessHasEnded` |
| Metrics and the decision log, across a restart | `EachCheckOfACheckProcessIsCountedAndLoggedOnce` |
| Bearer tokens | `CheckProcessAcceptsATokenOnlyWhileItIsValid` |

The first version of that proof timed out under `may-freeze`. It paused the replica right after one check, probably before a round had confirmed the caller's clock, and so did each retry.
It now opens a new connection and sends checks for 300 ms first.

`TestExpensiveChecks` passes under the race detector. Under it the fault suite's load saturates eight cores, so those tests timed out or were stopped. They left one report, for the address of a table's new segment.
It is false: the atomic store that publishes the address is in shared memory, where the detector ignores it. It could still fail any process test, so that one write is now exempt (`TestSharedIndexGrowsBesideItsOwnReader`).

## The index against the second release

A temporary test applied the same random logs to this index and to that of eba8a79, with up to 3,000 groups, renewals, revocations and reclamation. It compared `CheckMembership`,
`FindPath` and `ListMemberships` between the writes of an entry, and decisions at recent indexes. It also required that a decision's reason is the same at its `ChangedIndex` and at sampled indexes after it.
The logs had no delegations, action sets or suspensions.

In 822 logs there was no difference among 4.9M calls of `CheckMembership`, 0.96M of `FindPath` and 3.5M decisions. Of the decisions, 1.7M were made while ancestors propagated, and 0.43M exceeded a slice.
In 38 more logs, 2.7M checks beside the running writer missed no allow.

That test caught each of six mutants of the search. The project's tests missed three, all in the skipping of ended edges, which starts at 128 groups of one member.
`TestDenialDependsOnTheEndedMembershipsThatItSkips` now catches them.

## Later fixes

| Finding | Fix | Test |
|---|---|---|
| Only a first attempt reported `expensive_ids`. A check that had waited or was forwarded was hedged, and held back those that waited with it. | The replica tries each check alone, and returns the expensive ones undecided. The stream answers the others, reports these, and forwards them again. One that needs a quorum thus takes two rounds. | `TestExpensiveChecks`, which no longer repeats its message until it gets a report |
| The replica continued a forwarded check after its client had gone. | A forwarded request has its call's deadline, and the check process cancels it. | `TestForwardedCheckEndsWithItsContext` |
| An agent's local checks had no common budget. | Each group of 32 starts no search after three slices. | `TestQueriesOfOneCallShareABudget` |
| Only 62 to 65% of the checks in `denied-shapes` appeared to use a lease. | No lease was lost. The noisy caller's checks outlasted a round that they had not needed, and were counted as quorum checks. | `TestExpensiveCheckOutlastsItsLease` |

## What remains

These follow from the code, and were not measured. None gives a wrong answer.

- A unary check cannot report that it is expensive, so it is still hedged, within the SDK's budget for hedges. The slower attempt is canceled.
- A stream cannot cancel one check. If its client times out and stays connected, an expensive check continues for up to 10 s, in that caller's share.
- A connection that finds no check process within 500 ms stays in the replica until it closes.
- A restarted check process fetches the identity provider's keys anew. While the provider is down, it cannot verify tokens that its replica can.
- A stall is detected through a call that no loop serves, so a loop that hangs alone is not noticed.
