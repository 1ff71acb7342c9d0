# The stall behind a failed holder

## Problem

When a holder died, every write waited for its leases: 0.83 to 1.03 s on processes. The other replicas kept applying, so every key that was written
meanwhile blocked its checks. A crash of one follower failed about 1,000 checks of `hot`.

A blocked check cannot be rescued. The silent holder may have received every report and shown the new answer, or none and still be showing the old one.
So only the stall's length, and the number of writes reported into it, can shrink.

## Each step, in the simulator

`TestFailureStallsWritesOnceAndBriefly`: failed checks, and the longest write. These runs honored leases for 330 ms.

| Version | Power loss of c1 | Of the leader | Of the leader's site |
|---|---|---|---|
| 800 ms leases, 375 ms leader timeout | 3,447; 890 ms | 1,515; 920 ms | 569; 916 ms |
| Only holding reports back | 972; 890 ms | 730; 885 ms | 561; 920 ms |
| Only short leases | 488; 419 ms | 259; 613 ms | 136; 818 ms |
| Both | 238; 419 ms | 170; 589 ms | 164; 820 ms |
| Both, and a 150 ms leader timeout | 238; 419 ms | 162; 417 ms | 161; 589 ms |
| The same nodes crash, with exit notices | 0; 154 ms | 0; 187 ms | 0; 618 ms |

**Holding.** A replica stops reporting when an index is 20 ms overdue and a holder that it honors has not reported it. My first rule compared the other's
applied index, but a leader's applied index is 29 ms ahead of its report, which delayed the hold by as much. Comparing reports alone lets two replicas wait for
each other, so a progress message says whether its sender is holding. The hold needs no timeout of its own: it ends with the lease, or with a released index from any peer.

**Durations.** A lease must cover the round trip to a majority (up to 75 ms) and the 50 ms between rounds, so 300 ms tolerates 175 ms of jitter. The holder counts
the faster of its timebases and the grantor the slower, so honoring needs to add only the drift. Under `may-freeze` the difference has a second job:
it bounds the age of a caller's anchor. With 500 ms, a stream at 8 checks/s would take a quorum round after each gap of over 350 ms, which is 6% of them. Checks
matter more than the stall, so that mode keeps 400 and 800 ms. The holder names the duration in its request, which also keeps the first release safe.

## Exit notices

| Option | Result |
|---|---|
| A reset or end of the peer connection | No proof: a proxy or firewall causes both. |
| The restarted process returns its predecessor's leases | Later than their expiry. |
| The witness dials the voters | It needs a network, which its unit denies, and a round trip more. |
| **The replica connects, and hands the socket to its witness** | Chosen. The witness also gets a pipe whose write end only the replica holds, and writes a secret to the socket when that pipe ends. |

The first voter in the campaign order then skips the pre-vote. The leases outlast the notice by one sublease, 35 ms.

Each voter first forwarded every notice that it found new, and remembered one incarnation per node. That was wrong. When a node crashed twice
while another was paused, the two notices alternated, each was new again, and each copy caused three more. The simulator counted 6,630
messages before its test cut them off, where 24 suffice. Only a notice from a witness is forwarded now, which needs no memory to terminate.

### A clock that counts ticks

A grantor whose counter is frozen limits its lease clock to 25 ms for each tick. With a fast host clock it uses that budget at once, so 35 ms of grace could end after 25,
and an agent allowed a grant after its revoke was acknowledged. Ordinary leases had a margin of two ticks for this, added where the request was decoded. The exit grace, the wait after a
restart and a parent's own promises had none, and under `may-freeze` a limit of 800 ms cancelled it. Every deadline on that clock now comes from `Timebases.GetDeadline`.

The margin is now three ticks, because a host clock that changes its rate can also use the budget left from the previous tick. It applies from the first tick at which a
timebase has not moved, and no longer when the two disagree: a stopped counter beside a very slow host clock is no disagreement.

## On processes

`hot` with 100,000 grants, three alternating runs, 330 ms leases: failed checks, and the longest revoke in ms.

| Fault | aa159ba | Now |
|---|---|---|
| Kill a follower | 873 to 1,074; 934 to 1,032 | 0; 207 to 324 |
| Kill the leader | 116 to 201; 844 to 934 | 0; 221 to 283 |
| Power off a follower | 916 to 1,096; 885 to 991 | 55 to 71; 414 to 516 |
| Pause the leader | 91 to 156; 827 to 926 | 12 to 56; 418 to 442 |
| Power off the leader's site | 21 to 50; 918 to 950 | **73 to 122**; 655 to 672 |

The last row fails more checks than before. The leader's site now reports 29 ms after it commits, so it always dies with unreported entries that the others
have applied. Reporting at the apply would remove that, and would raise that site's racing checks from 13 to 42 ms at all other times. I kept the steady state.
Its revoke needs four round trips between a and c: pre-vote, vote, the first append and the release. Sending proposals with the vote would save nothing, because Raft
holds them until the first append is acknowledged.

## The price under jitter and loss

Commit 3602d39 (leases of 300 and 310 ms, leader timeout of 150 ms) against aa159ba (400 and 800 ms, 375 ms), both under `continuous`. Five 2-core
machines ran both clusters, of which one had load at a time: `hot` through the SDK with 5,000 grants, 40,000 checks/s and 400 writes/s. Each site's
generator had its own busy keys. Jitter is a random addition to each round trip between sites, and loss applies each way. A cell is the range
of three alternating runs of 15 s; latencies are the worst site's, in ms. No answer was wrong.

| Network | Version | Lease share, % | Check p99 | Failed checks | Revoke p99 | Leader changes |
|---|---|---|---|---|---|---|
| Unimpaired | aa159ba | 99.27-99.38 | 63-66 | 0 | 166-182 | 0 |
| | 3602d39 | 99.99 | 21-23 | 0 | 164-182 | 0 |
| 20 ms of jitter | aa159ba | 99.29-99.37 | 79-81 | 0 | 215-225 | 0 |
| | 3602d39 | 99.99 | 20-24 | 0 | 217-233 | **1** |
| 50 ms of jitter | aa159ba | 99.36-99.40 | 106-108 | 0 | 307-315 | 0 |
| | 3602d39 | 100.00 | 26-30 | 0 | 303-**401** | **1** |
| 1% loss | aa159ba | 99.12-99.29 | 67-72 | 0 | 233-238 | 0 |
| | 3602d39 | 99.91-99.94 | 26-42 | 0 | 215-223 | 0 |
| 3% loss | aa159ba | 98.66-98.76 | 77-85 | 0-1 | 274-295 | 0 |
| | 3602d39 | 99.80-99.83 | 24-39 | 0 | 244-252 | 0 |

The versions differ in more than their durations, so only the change from the unimpaired row prices those. At 3% loss the lease share falls by
0.2 points, against 0.6 before. The short timeout made followers forget the leader 19 times in four minutes at that loss, against 4, but no election followed.

Both leader changes were handovers for placement between b1 and b2, which are equally well placed: jitter kept their estimates over 10 ms apart
for 3 s. They explain the highest revoke p99 of their rows, and the longest revoke, 451 ms. A margin that grows with the jitter is not tried.
