# The cost of a write, and the rate of writes

## Problem

Short delegations for jobs raise the write rate from 400 a second to 10,000 or more. A single write cost each replica about 90 µs of CPU, and the aim was 35.
The aims for rates were 30,000 single writes/s on two cores, and 100,000 grants/s in a bulk load on eight, also between continents.

**None of the three is shown.** A write now costs about 50 µs on a small state, and more in the [steady state](#hours-of-churn). The windows no longer limit a load, but apply does.

All runs were on a shared 32-core AMD EPYC VM with a load average of 20 to 170. Allocations repeat well there, CPU time within about 20%, and latencies do not.

## Roofline

These estimates come from a follower's profile at 10,000 mixed writes/s, in µs for each write. The bound keeps the stored layout, which has five or six keys for a grant.

| Part | Before | Bound | What bounds it |
|---|---|---|---|
| Decoding, validation, the check index and the audit record | 17 | 9 | Cache misses, and two SHA-256 hashes |
| Reads of the store | 11 | 3 | One read for each revoke or new parent |
| Memtable, flushes and compactions | 13 | 8 | About 1.5 µs for each key |
| Audit and log archives | 12 | 5 | Compression, and the verification of a segment |
| gRPC, peer messages and wake-ups | 35 | 5 | A call costs about 100 µs, so writes must share calls |
| Sum | 88 | 30 | |

## Sharing calls and system calls

A token bucket passes up to 250 items a second at once, and collects any excess for up to 4 ms. The reference workload stays below that rate at each site, so its writes do not wait.

- **The SDK** sends collected grants and delegations as one `BatchWrite`. Only the attempt is shared, so each write keeps its retries, hedges and deadline. These writes have no order among them, so older replicas and agents need no change.
  The leader schedules a batch of up to 64 such writes like single writes. Revocations keep their own calls, and with them their priority at admission.
- **A replica** submits collected calls in one event, so their proposals share a write to the socket. The leader handles the proposals of one read in one event. No message changed.

A stream of writes was rejected by reasoning. It would need its own authentication, renewal and fallback, and a shared call already spreads its cost over many writes.
Callers without the Go SDK, and hosts that each send few writes, still pay for a whole call.

The runs below are `grantd bench --connections 100 --check-rate 2000 --write-rate 10000` against `dev up`, with 200,000 or 300,000 grants. The figures omit the check process, and include about 0.24 cores that a follower uses at 400 writes/s.

| Version | Runs | Cores: follower, leader | A follower's allocations/s |
|---|---|---|---|
| Before | 1, on ten cores | 1.03, 1.22 | 659,000 |
| Shared calls, and submissions collected for 2 ms | 1, on ten cores | 0.88, 1.02 | 431,000 |
| Also one read of each key, fewer flushes and faster sealing | 1, on ten cores | 0.75, 0.97 | 422,000 |
| **Also 4 ms, and background commits** | 3, on eight cores | 0.70 to 0.73, 0.84 to 0.88 | 413,000 to 436,000 |

The last three runs alternated with the old version, which sustained only 7,600, 9,700 and 4,500 writes/s on those eight cores, and failed 18 to 88% of the checks. The new one failed nothing, with a revoke p99 of 279 to 430 ms.
At 400 writes/s, the revoke p99 was 127 and 124 ms before, and 229 and 124 ms afterwards. The run with 229 had 20% of steal.

Sealing now selects zstd's fastest level for a segment that fills within 8 s, which took compression from about 4 µs a write to 0.6. That level leaves blocks without matches uncoded, which broke
the estimate of the size of refused writes. It is therefore told to code them.

## The store

`BenchmarkWriteRate` loads 1M grants into one disk, applies a mix, and repeats the mix while ended grants are deleted. Each cell has the time in apply and the process's CPU time, in µs for each write.
Each row is one run, and the rows of one group ran side by side.

| Variant | Load | Mix | Mix with deletions |
|---|---|---|---|
| Before | 17, 28 | 25, 49 | 70, 138 |
| | | | |
| **One read of each key in a transaction, and deletions in key order** | 14, 27 | 19, 40 | 28, 75 |
| The same without compression above the last level | 14, 27 | 18, 35 | 27, 80 |
| **The same with memtables of 64 MiB and fewer flushes** | 15, 28 | 19, 28 | 28, 51 |
| | | | |
| Memtables of 48 MiB, at a load average of 170 | 19, 29 | 22, 31 | 29, 66 |
| **Also 64 KiB instead of 4 KiB for each write of a table** | 19, 29 | 21, 30 | 28, 64 |
| **Also background commits** | 16, 30 | 20, 33 | 26, 66 |

- **Deleting a grant cost more than creating it.** The state's digest needs each deleted value, and a bucket lists its grants by the hash of their subject, so each deletion read a random block for 18 µs. No short benchmark reaches that phase.
  A scan of all grants for each bucket took 8 µs a deletion, and a scan between the bucket's lowest and highest ID takes 2. Storing each grant's hash in its listing entry would need no read, but one missed update would make every replica report corruption.
- **The digest read a replaced value again** after apply had read it. A transaction now passes on what it has read.
- **A memtable** has 16 MiB for each of two to four cores, where it had 16 MiB in all. Under load a restart replays up to 16 MiB of log instead of 2, which takes about 2 s.
- **A background commit** moves the insertion into the memtable off the apply thread, and saves no CPU. A read waits for it unless a filter shows that the batch lacks the key.
- The larger writes of tables gain 2%, which is within the noise, but matches their share of a profile.

A cache of 4 MiB keeps the parents and quotas that transactions have read, and a transaction stores only the last change of a key. In profiles of `BenchmarkJobChurn`, finding the parent fell from 26% of apply to 8%.
The two profiles are of different forms of that benchmark, and I did not time the cache alone.

Apply still takes 11 to 16 µs for a grant, with no part above a fifth. That limits a load to an estimated 60,000 to 90,000 grants/s.

## Windows

The pacer's window had a limit of 6,000 writes, and single writes could have as much unreleased as was released in 400 ms. Where a release takes longer than that, the second limit shrank to its minimum.
The window may now grow to 50,000, and the period grows with the pacer's base delay. The pacer's bound on the queue's delay is unchanged.

`TestWindowsFollowTheRoundTripAndBoundTheQueue` runs the sequencer against a model of the replicas. Each cell has the writes/s before and afterwards.

| Delay from an append to the report of its apply | Batches, with a capacity of 100,000/s | 25,000 single writes/s |
|---|---|---|
| 75 ms | 60,000; 100,000 | All; all |
| 250 ms | 15,500; 100,000 | 16,100; all |
| 400 ms | 10,200; 100,000 | 750; all |

`grantd import` and the generator had a fixed number of batches in progress. They now keep as many writes as were completed in the last second, within what the leader queues.

With round trips of 85, 170 and 230 ms, five replicas that shared seven cores loaded 25,000 to 34,500 grants/s, as they do with short round trips. The old version loaded 18,600 on eight.
In a run of `grantd bench` at those round trips, while other programs used the same cores, the new version loaded only 20,700, and then failed 12% of the checks at 10,000 writes/s, against 0.8% for the old one. Its generator was late by 418 ms.

### Jitter

On twelve separate machines at those round trips, the cluster completed 11,260 single writes/s and loaded 17,000 grants/s, while its leader used two of eight cores. The pacer compares each entry's delay with a base delay that is close to the lowest one.
The slowest of twelve distant replicas exceeds that by more than the allowed 50 ms without any queue, so the window could not grow. That is my explanation, and the model reproduces it.

Commit 17f5b639 added a filter, **which is removed again**. From a base delay of 125 ms on, the pacer followed the lowest delay of the last 200 ms at most, and allowed a longer queue, up to 175 ms.
The model adds an exponential jitter to a delay of 200 ms. Each cell has the writes/s before and afterwards.

| Mean jitter | Batches, with a capacity of 60,000/s | 25,000 single writes/s |
|---|---|---|
| 25 ms | 44,800; 60,000 | All; all |
| 50 ms | 440; 60,000 | 5,800; all |
| 75 ms | 310; 51,800 | 4,900; all |

A filter of 100 ms reached only 36,800 in the last row. A filter and a queue without their bounds let an entry wait for 600 ms at a delay of 400 ms.
With five replicas and the load on five cores, one run each loaded 20,300 grants/s before and 26,900 afterwards. **The median revoke beside that load rose from 435 to 645 ms.**

A second run on the separate machines completed 11,170 single writes/s, which I first took for no gain. That is the offered rate, so the run could not show one.

With [BBR's stalls](../bugs/bbr-stalls-peer-connections.md) removed, the two pacers alternated on twelve replicas. Each loaded 400,000 grants, while another generator sent 300 writes/s and 200 checks/s for 15 s.

| Pacer | Grants/s | Revoke p99, ms | Late checks of 8,300 |
|---|---|---|---|
| With the filter | 29,200; 13,500; 32,500 | 893; 1,040; 1,032 | 26; 76; 313 |
| **Without it** | 11,900; 14,900; 11,200 | 614; 479; 827 | 24; 8; 34 |

The filter does double a load's rate, but only by a longer queue in front of every revoke. It also ignores the first 200 ms of a real backlog, which is my explanation of the lost leases
with CUBIC at [10,000 single writes/s](../measurements/global-on-separate-machines.md#congestion-control-and-pacer). The runs with Reno there point the other way. Checks and revokes matter more than a load's duration, so the filter was removed.
`TestKnownIssueJitterOfDistantReplicasShrinksTheWindow` keeps the model's case.

## Batches beyond the capacity

A caller could queue 30,000 writes, which is over a second, so at three times the capacity most accepted batches were late. Each refused one was also validated and sent to the leader.

- Once a caller has overflowed its queue, the leader keeps only 0.4 s of its batches, until it has refused none for a second. A loader that never overflows is unaffected.
- After a refusal, the origin lets the caller have only as many writes in progress as it had then. That limit doubles in 2 s. A batch beyond it waits for 0.5 ms for each of its writes, and is then refused.

Five replicas and a plain gRPC client shared five cores, with the data in memory. A closed loop reached 26,000 to 30,500 grants/s there. Each cell is one run of 10 s, with the grants/s that were completed, and in parentheses those within 1.5 s.

| Version | About 80,000/s in batches of 100 | The same in batches of 1,000 | 60 loops with batches of 1,000 | 40 loops with batches of 5,000 |
|---|---|---|---|---|
| Before | 18,100 (4,900); 22,000 (13,100) | 28,300 (25,800) | 20,000 | 12,000; 13,500 |
| The shorter queue | 17,400 (16,600) | | | 8,000 |
| Also the origin's limit, refusing at once | 20,000 (19,800) | | 9,500 | 9,000 |
| **The same, waiting first** | 24,300 (24,300) | 27,700 (27,100) | 21,500 | 12,000 |

Refusing at once was a wrong guess. The loops repeat a refused batch after 200 ms, so a quicker refusal only made them send more.

## Revokes in a flood

A revoke waited for a free stream of its client's connection, and behind the requests that the replica had not read. While a connection is busy, the SDK now sends single revocations on a second one.
One client sent 100 revokes during its own flood of 10 s, in one run each:

| Flood | Grants/s: before, afterwards | Median revoke, ms | Longest revoke, ms |
|---|---|---|---|
| 20,000 concurrent grants | 4,400; 11,700 | 797; 479 | 5,926; 939 |
| 40 concurrent batches of 5,000 | 15,000; 19,000 | 212; 191 | 470; 365 |

Other gRPC clients have one connection, on which they held back every call beyond 1,024. That also limited a connection to 1,024 writes for each acknowledgement time. A connection that leaves the event loop, as it does for a write, now gets a limit of 65,536,
and admission bounds the memory as before. One run each, on five shared cores:

| Concurrent grants on the revokes' connection | Grants/s: before, afterwards | Median revoke, ms | Longest revoke, ms |
|---|---|---|---|
| 3,000 | 7,900; 13,900 | 317; 199 | 960; 326 |
| 20,000 | 7,000; 13,700 | 2,659; 1,200 | 7,833; 1,537 |
| 10,000, at round trips of 85, 170 and 230 ms, with the new pacer | 3,500; 12,000 | 1,652; 691 | 7,803; 947 |

A slow relay [still multiplies the leader's traffic](../bugs/overload-outlasts-its-cause.md). A check replica could relay in its place, but two check replicas have no link counter.
One would have to accept appends that bypass the [defense against memory images](memory-images.md), so that was not built.

## Hours of churn

[churn.md](churn.md) continues this section. An earlier form of `BenchmarkJobChurn` delegated 1,000 grants of 1 to 15 minutes in each simulated second, each to a new subject. Memory and disk level off once deletion has begun.

| Minute | Retained grants | RSS, MiB | Disk, MiB | CPU for each write, µs |
|---|---|---|---|---|
| 30 | 1.80M | 684 | 465 | 52 |
| 60 | 3.60M | 1,059 | 757 | 59 |
| 100 | 4.16M | 1,408 | 975 | 112 |
| 140 | 4.15M | 1,406 | 975 | 86 |
| 180 | 4.15M | 1,421 | 994 | 90 |

That run scanned all grants for each bucket. With the bounded scan, minutes 90 to 110 took 92 to 120 µs, so its gain is lost in the variation of the compactions.
Those take about half of the steady state. They write 860 bytes for each write, of which listings and grants are 60%. At this rate the state is still flushed after about 2 MiB of log.

| Attempt | Result |
|---|---|
| No compactions for dense tombstones, and none across three levels | The same bytes and CPU time |
| Tables that end at each bucket, and at intervals of IDs and times | The first range delete starts at zero, so one flush began to write a table for every interval. I stopped it at 173,000 files. |

## What is left

- A layout in which one range delete removes a bucket's grants, and in which listings are appended. That would remove most compactions, but a grant's ID must then lead to its bucket.
- A write that is charged to a quota decodes and encodes it, which takes a tenth of apply in `BenchmarkJobChurn`.
