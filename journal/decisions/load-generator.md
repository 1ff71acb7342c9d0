# A load generator that stays out of a 2 ms p99

## Problem

Latency counts from the scheduled send, so every delay in the generator is charged to the server.
The generator reports its own *lateness* (actual minus scheduled send) to make that visible.

All figures are from `grantd bench --target noop --replica-cores 0` with 100,000 grants, on a shared
32-core AMD EPYC VM with a load average of 15 to 53. Runs lasted 3 to 10 s. Triples of figures come
from alternating runs, and the spread within one is that machine's noise. The unary runs at 40,000/s
ran one after another, with `GOMAXPROCS=12` for the figures in the table.

## Sleeping

10,000 checks/s through the SDK, three runs each, in ms:

| Pacer | Lateness p50 | Lateness p99 | Check p99 |
|---|---|---|---|
| `time.Sleep` | 0.078, 0.072, 0.074 | 1.14, 1.14, 1.15 | 1.66, 1.68, 1.70 |
| `nanosleep` on a locked thread | 0.092, 0.095, 0.087 | 0.24, 0.79, 0.20 | 0.82, 3.90, 0.73 |
| The same with a timer slack of 1 ns (chosen) | 0.044, 0.041, 0.061 | 0.17, 0.14, 1.41 | 0.71, 0.65, 4.35 |

An idle Go scheduler waits in `epoll_wait`, whose timeout is in milliseconds, so `time.Sleep` alone
uses half of the target. The two outliers show that `nanosleep` does not help a thread that has no
core; `bench` therefore pins the replicas, the delay proxy and the load to separate cores. Spinning
was not tried: it needs a core per pacer, and the fault suite runs on two.

## Garbage collection

The grant table, the histograms and the history hold no pointers. The expectation was that this
makes collections harmless. It was wrong: thousands of connections bring their own pointers and
stacks. With 5,000 connections one traced collection took 64 ms, with 395 ms of CPU in assists.

| Load | Heap growth between collections | Collections | Check p99, ms |
|---|---|---|---|
| Unary through the SDK, 10,000/s, 2,000 connections | Go's default | 4 | 6.8, 9.7, 2.3 |
| | 1 GiB ballast | 0 | 2.1, 0.90, 2.7 |
| Unary, 40,000/s, 5,000 connections | 1 GiB ballast | 1 or 2 | 75 and 184; 52 with `gctrace=1` |
| | the same, `gcshrinkstackoff=1` | 2 | 38 |
| | the same, `GOGC=800` (about 11 GiB) | 0 | 0.86, 1.6 |

The generator then let its heap grow by an eighth of memory, at most 12 GiB, and set `GOGC` from
the live heap to get that. A fixed ballast or `GOGC` cannot suit both a laptop and a heap that grows
by 3 GiB of history. Collections become rare but no cheaper: **a long unary run over 5,000
connections still has the generator's collections in its p99.9 and its worst second.** `gc_count` and
the lateness in the report show this, and the no-op target pays the same.

`GOGC` was not enough: Go also collects every two minutes, which only a long run shows
([check-latency.md](../measurements/check-latency.md)). The generator now sets a memory limit of half the memory, at most 48 GiB, instead.

## The unary client

The first version sent unary checks through the SDK, with its hedging. At 40,000/s over 5,000
connections the generator took 10 to 14 cores, fell up to 5 s behind and failed many checks. The
guess that the pacer was the bottleneck was wrong: it had under 3% of the profile. A generated gRPC
client carries the same load on 6 to 7 cores. The SDK's unary path remains for `failover`, which needs it.

## The traffic

- **Steady state from the first second.** A preloaded grant's class is drawn in proportion to share
  times lifetime, and its remaining time uniformly. 3M grants then expire at 332/s, the rate at which
  400 writes/s issue them (83% grants and delegations, 12% revokes, 5% retries).
- **Hot spots.** A Zipf rank is hashed to a grant, with a new hash every 5 s. A grant stays in the
  traffic for 100 ms past its expiry, so that checks cross the boundary.
- **Denials** are another subject (10%), another action (4%), recently revoked (3%) and expired (3%).
- **Contended checks.** 0.2% of checks aim at a write in flight. Any check that overlaps a write to
  its grant, parent or subject joins that class. One sent after the acknowledgement does not, even
  if its replica still has to wait for the release.
- **Failures** rank above every latency. JSON has no infinity, and `null` compares as less than any
  target in several languages, so an infinite quantile is written as `1e9`.

## Limits

A witness is paused by freezing its time and counter, and cut off by silencing it, not by a signal
or a partition. The generated gRPC and JSON clients do not fail over. `polaris-10x` has not been run
at full size.

## Counting every check

The first release reported the checks that race a write only as a class, and exempted them from the 200 ms deadline. That hid exactly the checks
which a fault hurts. With them counted, `hot` at a tenth of the check rate failed 98 checks when a follower of aa159ba was killed, where the old
report said none. Every check now counts everywhere, and the classes are extra rows.

`hot` aims 5% of the checks at a busy key whose write is in flight. Spreading checks evenly over the busy keys would be more natural, but the racing
share would then depend on the write latency, so two versions would get different loads.

## Several processes

One Go process has one network poller, and each of its collections scans the stacks of all connections. `bench` now starts one process per 1,250
connections. Dividing by site would have been simpler, since a site's figures need no merging, but no write would then be checked at another site.
So each process has its own grants and clients at every site, and the parent adds up the histograms and verifies the joined history.

An idle 32-core VM, 50,000 grants, 5,000 connections, 8 s, one run each:

| Interface | Processes | Check p50, ms | p99 | Lateness p99 | Replica's CPU per check, µs |
|---|---|---|---|---|---|
| SDK | 1 | 0.34 | 1.38 | 0.40 | 109 |
| | 4 | 0.30 | 0.90 | 0.31 | 119 |
| Unary gRPC | 1 | 0.78 | 21 | 0.51 | 155 |
| | 4 | 0.62 | 9.3 | 0.41 | 166 |

The replica's CPU per check is 10 µs higher with four. My guess is that one process sends in bursts, which share a wake-up. Figures from the two
generators must therefore not be compared; `--executable` runs an old replica under the current generator.

## A processor for each pacer

The generator saturated before the cluster did, even with idle cores. I expected its CPU per check to be the cause, and that was wrong.
A profile against the no-op server, at 1,000 hosts and about 17,000 checks/s, gave about 80 µs per check. Of that, 33% is the `write` system call,
which on loopback includes the receiver's TCP work; 17% is the SDK's receiving, 18% the Go scheduler and 8% `nanosleep`.
Drawing and recording a check take under 5%. A write cost 425 µs at 1,200 writes/s, spread over system calls, grpc-go and stack growth.

The cause was the scheduler. A pacer sleeps for about 170 µs in a system call, and I infer that the runtime rarely takes its processor
away in that time. With as many pacers as processors, none is idle to poll the network, and answers wait in their sockets.

`bench --target noop --replica-cores 0 --grants 50000 --connections 2000 --check-rate 20000 --duration 4s`, with the servers and
the generator on the same four cores of a busy VM. The runs within each group of rows alternated.

| Variant | Check p99, ms | Lateness p99, ms | Generator's CPU per check, µs |
|---|---|---|---|
| Before | 158, 123, 137 | 34, 23, 29 | 94, 90, 92 |
| Pacers without locked threads | 135, 2.8, 160 | 31, 0.6, 34 | 90, 83, 88 |
| `GOMAXPROCS=16`, also for the servers | 5.8, 3.3, 2.2 | 2.9, 1.8, 1.3 | 89, 89, 87 |
| | | | |
| Before | 120, 137, 154 | 15, 25, 26 | 87, 86, 82 |
| **`GOMAXPROCS` = cores + pacers (chosen)** | 1.3, 1.1, 1.2 | 0.6, 0.5, 0.5 | 91, 95, 92 |

It costs 8% more CPU. The CPU per check was not reduced, because little of it is the generator's own. Extrapolated, 1M checks/s
need up to 90 cores, and fewer to the extent that the busy hosts coalesce their checks.

## Retrying writes of unknown outcome

After a write overload, the generator retried such writes in batches of 1,000. The cluster refuses a write if a later one of its batch
has already run on the same target, so `bench` failed. Concurrent writes have no order, and each is now retried in a call of its own.
