# CPU per check, and the stalls that come from it

## Problem

At Polaris's shape a check cost a replica 108 µs against the no-op server's 67. Unary gRPC had a p99 of 123 ms. JSON had not been run at that rate on
one machine, and failed an eighth to a quarter of its checks when it was.

All runs have five 2-core replicas, 40,000 checks/s over 5,000 connections and 400 writes/s, on a 32-core VM. They lasted 6 to 14 s with 3,000 to
50,000 grants, and each figure is one run. Steal time varied from 0.1 to 9%, and above 2% it moves the p99 more than most changes do.

## The roofline

A connection carries eight checks a second, so nothing is batched. A check needs one wake-up, two reads (the second finds nothing) and one write.
A profile of a follower, in µs per check:

| Part | Cost |
|---|---|
| Socket calls, the peers' included. On loopback a write includes the receiver's TCP processing. | 34 |
| The scheduler: `futex` and `epoll` | 22 |
| TLS, decoding, admission and encoding | 19 |
| Clocks and the decision | 5 |
| Apply, the log, and the goroutines of peer messages | 17 |
| Not in the profile: the monitor thread, switches between threads | About 20 |

The work that is particular to grantd is thus a fifth. Without any write a replica took 89 µs against the no-op server's 68, so the target of
1.25 times was already missed before the first write. It is 1.7 times with them.

## Socket calls that do not notify the scheduler

Go's monitor thread sleeps while the process is idle. Every ordinary system call wakes it and resets its polling interval to 20 µs, and a replica is
idle thousands of times a second. A call on a non-blocking socket cannot block, so `rawsocket` makes it without that notification.

| CPU per check, µs | No-op, before | After | grantd, before | After |
|---|---|---|---|---|
| SDK | 90 | 65 | 138 | 119 |
| Unary gRPC | 149 | 125 | 178 | 166 |
| JSON | 145 | 121 | 198 | 181 |

The figures before exceed 67 and 108 partly because the [generator changed](../decisions/load-generator.md#several-processes). The no-op server gains more,
probably because a replica's file calls still wake the monitor, so this change makes the ratio worse.

## JSON

net/http starts a goroutine and allocates kilobytes for each request. A stalled HTTP/1.1 client also opens further connections, whose handshakes
prolong the stall; that is my explanation of the failures, and I did not trace it. After one successful check the server now hijacks the
connection, reuses the parsed header while only its length changes, and calls the same handler. Any other request returns the connection to net/http.

| | p99, ms | Failed checks | CPU per check, µs | The no-op server's |
|---|---|---|---|---|
| net/http | Over 200 in three runs | 42,000 to 53,000 | 169 to 181 | 121 |
| The check loop | 1.6; 8.4 with 6% of steal | 0 | 123; 141 | 73; 80 |

A check in the loop is not canceled when its client disconnects. HTTP/2 clients do not use the loop.

## Unary gRPC

A call allocates 4.3 KB, 95% of it inside grpc-go, so a replica collected every 5 s, and each collection delayed about 0.1 s of checks.

| Heap | p99, ms | p99.9 | RSS, MiB | Steal |
|---|---|---|---|---|
| Grows by 192 MiB | 26 | 68 | 363 | 5% |
| A limit of 600 MiB | 8.8 | 69 | 584 | 9% |
| No collection | 7.9 | 21 | 827 | 6% |
| **Grows by up to 432 MiB, with the rate of unary checks** | 6.1 | 51 | 546 | 1% |

The no-op server has 1.2 ms, so the target of twice that is missed. The growth follows the rate of these checks and not all allocation, which would raise
the peak RSS of every bulk load. This trades memory and does not remove the cause. On paper I tried answering `Check` frames in front of grpc-go. That must
transcode HPACK, share the connection's flow-control window without a deadlock, and answer pings that grpc-go would count as abuse. It is most of a second
HTTP/2 server, reachable before authentication, so I did not build it. A [smaller design](../decisions/unary-grpc.md) later replaced this growth.

## A write storm

With 3,700 writes/s the replicas are 65% busy, and single seconds had a p99 of 150 to 350 ms, where aa159ba had 5 to 25. I suspected
`rawsocket` first, and was wrong: the stalls stayed without it. There were two causes.

- Admission yielded to Go's scheduler after every 200 µs of steps, while holding one of its two slots. Without the yield the worst second fell from
  291 to 81 ms, on a shared machine. It now yields only while requests use 40% of the cores, or within a long request.
- Sealing an audit segment took a whole core for 300 ms, on all voters at once. Running it under `SCHED_IDLE` did not help. It now pauses for 2 ms
  after each 0.5 ms, unless it is behind.

| Variant, on an idle machine | p99, ms | p99.9 | CPU per check, µs |
|---|---|---|---|
| Before both changes, uncontended checks only | 110 | 193 | 170 |
| Only the change to the yield | 24 | 53 | 156 |
| Only paced sealing | Void: 41% of steal | | |
| Both | 3.7, 3.8 | 20, 16 | 157, 156 |
| **Both, without the Pebble pacer** | 3.8, 3.7 | 18, 17 | 153, 152 |
| Both, and no limit on slots below 40% | 7.2 | 28 | 153 |

The [Pebble pacer](write-cost.md#pacing) gained nothing, so it is gone; commit 00d4e12 still has it. These runs were too small for a large compaction,
so look there first if `storm` is worse at full size.

## Tried without a gain

| Variant | CPU per check, µs, against 118 |
|---|---|
| Peer messages written by the goroutine that produces them | 119 |
| Two Go processors instead of four | 110, but a p99 of 2.6 ms against about 1 |
| 16 ms between log entries instead of 8 | 109, but 8 ms more for a revoke |

## What is left

`storm` had 1.4 times the p99 of `polaris`, and a p99.9 of 17 ms at the site with one replica against 4 elsewhere. The likely cause is garbage collection:
in a storm, sealing makes a third of the garbage and Pebble's memtables a seventh. An eighth of a replica's messages are the SDK's heartbeats,
whose short interval only a replica under `may-freeze` needs.

## The 20-minute run

`polaris` at full size verified 51.5M checks and 3.5M writes with no violation. But its p99 was 22, 8 and 33 ms at sites a, b and c, and 7,700 of 48M checks
were late. The median one-second p99 was 2 to 4.6 ms throughout, and the late checks came in bursts, mostly at one site at a time.

The host withheld 3.8% of the CPU time, and builds and microbenchmarks ran on four spare cores. There was no control run, so it is not known how much is the product.
Some is: on a quiet host, 20 s runs have a p99 of 1.54 ms against the first release's 1.04, stream capacity is 921,000/s against 1.2M, and loading takes 114 s against 72.

None of these has been measured alone at 3M grants yet:

| Suspect | Why |
|---|---|
| The removal of the Pebble pacer | The runs that showed no gain had no large compaction. |
| The index checkpoint, smaller memtables and audit sealing | They add background work that grows with the data. |
| Admission by cost | It adds 0.35 µs to each stream message, and yields between slices. |
