# Check latency

## The baseline

The baseline is commit 0368a42, the first at which `polaris` ran at full size from start to finish. It already has
leases and the pointer-free index; `--disable-leases` gives the quorum-only system that was planned to come first. Earlier commits collapse under 5,000 connections ([failover.md](../decisions/failover.md)).

Its first run, 60 s on a busy shared machine: 3M grants loaded in 85 s, check p50 0.34 ms, one-second p99 mostly 0.6 to
4 ms, 1,074 MiB, no violation. 1% of the checks failed, all in two seconds at every site at once, most likely because I
had just started a compiler on the measured cores.

On an idle VM, 45 s at full size, alternating with commit 6d717db, which has the runtime change below:

| | Check p50, ms | p99 | p99.9 | Revoke p99 | Failed checks | RSS, MiB | Load, s |
|---|---|---|---|---|---|---|---|
| Baseline | 0.57, 0.51, 0.58 | 9.2, 6.7, 6.5 | 38, 24, 28 | 168, 139, 154 | 0 | 1,072, 1,046, 1,058 | 94, 84, 89 |
| 6d717db | 0.58, 0.58, 0.60 | 3.2, 3.4, 3.0 | 8.5, 17, 12 | 143, 135, 141 | 0 | 1,164, 1,162, 1,160 | 78, 80, 87 |

## Where the time goes

At 8,000 checks/s a replica uses about 110 µs of CPU per check, of which the decision is under a tenth. Batches average one
check, so each pays for a read, a write and several wake-ups of a halted virtual CPU. The no-op server pays the same.
The median is therefore at the roofline from the start, and the work is in the tail.

## Garbage collection

Site c showed a one-second p99 of 15 to 35 ms every 6 to 13 s. Sites a and b showed 3.7 ms at the same rate, which is the
SDK's hedge to the sibling replica. An execution trace showed a mark phase of 38 ms: the live heap is only 50 MB, since the
index is off the heap, but there are thousands of connection stacks. With two Go processors, a background worker held one for
up to 4.5 ms at a time and a mark assist held the other for 8 ms.

Site c, 20 s each, with collections forced to be frequent (48 MB apart); one run per row:

| Variant | p99 | p99.9 | Worst one-second p99 |
|---|---|---|---|
| Two processors on two cores | 3.5 ms | 19.2 ms | 20.5 ms |
| Four processors | 1.0 ms | 11.4 ms | 10.0 ms |
| Collections started early by hand, to avoid assists | void: the whole machine stalled | | |
| Both | 2.4 ms | 15.9 ms | 18.7 ms |

Spare processors let the kernel preempt the collector for a check, which Go does only after 10 ms. Starting collections
early gained nothing that I could see, so I dropped it. The replica now runs with two spare processors and collects every
192 MB instead of every 128 MB. Admission still counts real cores, so under overload the spare processors are free for
leases.

## Messages between replicas

At 400 writes/s a follower handled 4,400 peer packets a second, mostly progress reports, on the two cores that serve the
checks. The simulator had shown only what a longer cooldown costs a revoke. Real processes, 30,000 grants, 12 s, alternating:

| Cooldown | Check p99, ms | CPU per check, µs | Revoke p99, ms |
|---|---|---|---|
| 4 ms | 1.78, 1.73 | 125, 126 | 139, 133 |
| 8 ms (chosen) | 1.23, 1.20 | 118, 116 | 143, 143 |

## What only a long run showed

The first 20-minute run failed 9,486 checks and had a p99.9 of 95 ms. The bad seconds were 120 s apart and hit all sites at
once. That is the collection which Go forces every two minutes whatever `GOGC` says, here in the generator, with some 20,000
goroutine stacks. With a memory limit instead, the generator did not collect at all, and the second run had 42 late checks
and a p99.9 of 12 ms. The 42 fell in one second in which all three sites were slow, while the machine's other twelve
cores ran a test suite at a load average above 100.

## The transport

After these changes the p99 was 2.4 ms, and site c's p99.9 12 ms. The [direct stream](../decisions/direct-stream.md) halved the first and
removed most of the second.

## The kernel's time slice

With spare processors, a check that finds both cores busy waits for the kernel instead of for Go, and the kernel lets a
compaction run for 2.8 ms. Lower priorities for background threads would need hooks in Pebble and in the collector, and a
starved thread would hold up every stop of the world. Since Linux 6.12 a thread can instead ask for a shorter slice. An idle VM,
200,000 grants, 14 s, alternating, all with the direct stream:

| Variant | `polaris` p99, ms | p99.9 | `storm` p99 | Worst second of `storm` | CPU per check, µs |
|---|---|---|---|---|---|
| Two processors | 1.09, 1.07, 0.97 | 5.2, 2.6, 3.8 | | | 97, 96, 94 |
| Four processors | 0.98, 1.07, 0.88 | 1.7, 3.6, 1.7 | 1.17, 1.17, 1.58 | 4.2, 3.8, 4.1 | 106, 107, 100 |
| **Four, and a slice of 300 µs** | 0.99, 0.98, 0.90 | 2.0, 1.9, 1.9 | 1.00, 1.09, 1.20 | 3.8, 2.9, 3.0 | 106, 105, 103 |

The slice does nothing for a quiet replica, and takes 7 to 24% off the p99 of a storm. The spare processors still pay for their
10% of CPU. The slice was later removed: the ranges of the two `storm` rows overlap, it works only on Linux 6.12 or later, and it
was suspected in the slow tail of unary calls.

## What is left

At full size on an idle VM the p99 is now 0.95 to 1.1 ms, the same as the no-op server's. Over 20 minutes on a shared machine it was
2.2 ms, and site c's p99.9 was still 12 ms, from about 50 bad seconds.

A trace of c1 caught one collection. Its mark phase took 95 ms with tracing on, and the connections' goroutines did much of it, in
assists of 3 to 10 ms that held all four processors. I had assumed that a check which allocates almost nothing would assist almost
never. But `crypto/tls` allocates 24 bytes for each read, a goroutine's first allocation in a cycle puts it in debt, and Go makes every
assist scan at least 64 KB. A thousand connections thus owe about the whole heap. That would also explain why starting collections
early gained nothing. Only no allocation at all, which needs a change in `crypto/tls`, or rarer collections would help. There is
memory for a heap growth of 320 MB instead of 192; I did not try it.

In `failover` at full size, site b had one second with a p99 near 38 ms about 3.5 s after each fault of its leader, which is when the
leadership returns to that site. I did not find the cause.

Unary calls got none of this. At 40,000/s they keep the replicas 66% busy and need 13 cores in the generator. In 7 minutes the median
second's p99 was 5 to 12 ms, and four stalls at all sites at once, two of which the generator's two collections could explain, made the
p99 123 ms. An earlier run of 5 minutes had 8 ms, so I alternated with 267dbd6 for 10 s each: 23, 23 and 49 ms there, and 32, 89 and 54 ms
now, with 0.4 to 8.5% of steal time. Most of the difference from 8 ms is thus the machine, but a regression is not ruled out. The time
slice and the generator's additional pacers are the first things to test.
