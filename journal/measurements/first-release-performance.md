# The first release on one machine

These runs are from commit aa159ba and shortly before. Their generator left the checks that race a write, 0.2% of all, out of the percentiles and
exempted them from the deadline. The p99.9 is therefore too low, and "no check failed" ignores those that waited for a stalled write.
[docs/performance.md](../../docs/performance.md) has the current figures, which count every check.

These figures are from one machine. [first-release-scaling.md](first-release-scaling.md) has those from separate machines, and their targets.

## Method

| | |
|---|---|
| Cluster | Five replicas pinned to two cores each, with mutual TLS, fsync and signed time, behind round trips of 30, 42 and 75 ms |
| Load | Open loop with Poisson arrivals. Latency counts from the scheduled send. |
| `polaris` | 3M grants, 40,000 checks/s over 5,000 connections, 400 writes/s |
| Failed check | An error, or an answer after 200 ms. The 0.2% of checks whose answer a write is changing are a class of their own, with a p99 of 81 ms. |
| Verdict | The history checker judged every answer of every grantd run, and found no violation. |
| Idle machine | A 32-core AMD EPYC VM with nothing else on it. Cells list three runs. |
| Shared machine | The same model, with 20 cores for the run and builds and tests on the other 12. Its host stole 1 to 3% of the time. One run each. |

Latencies are those of the worst site. Steal time decides the tail: in one run each with 9% and 17% of it, the check p99 was 6 and 33 ms.

## Targets

| Measure | Target | Measured | Met |
|---|---|---|---|
| Check p99 | 2 ms | 1.0 ms in runs of 45 s; 2.2 ms over 20 minutes on the shared machine | On the idle machine |
| The same with unary calls | 2 ms | 123 ms | No |
| Against the no-op server | Twice at most | 1.0, 1.2, 0.6 times; 1.5 on the shared machine | Yes |
| Against etcd | 50 times below | 140 times below its best run; 70 on the shared machine | Yes |
| Check p99.9 | 10 ms | 2.0 to 2.7 ms; over 20 minutes 5 ms, but 12 ms at the site with one replica | On the idle machine |
| Revoke and grant p99 | 200 ms | 156 ms | Yes |
| Revoke across a failure or a site loss | 1.5 s | 1.1 s; 1.6 s once on separate machines | On one machine |
| Revoke across a one-way partition | 3 s | 2.0 s on separate machines | Yes |
| `storm` p99 against `polaris` | 1.2 times | Checks 1.18, 1.04, 2.4 times, and 1.5 on the shared machine; revokes 1.06 at most | Revokes; checks in two runs of four |
| `failover`, failed checks | None | 8 of 9.6M, all at a site that had just lost both replicas | No |
| `failover`, worst one-second p99 | 10 ms, or a round trip + 20 ms | 68 ms where the site has a replica, otherwise 108 ms | No |
| Saturation, unary gRPC and JSON | 70% of the no-op server | 78% and 68% by the medians | gRPC only |
| Saturation, stream | 1M checks/s | 1.14M, 1.50M, 1.26M | Yes |
| Saturation, batch | 1M checks/s | With `allow_pending`: 1.05M over 4 connections and 0.78M over 16, by the medians | Over 4 connections |
| Goodput at three times the capacity | Kept | Stream 80 to 89%, grants 78 to 102%, batch 26 to 63%, unary 6 to 7% | Stream and grants |
| Loading 3M grants | 2 minutes, 20,000 writes/s | 68 to 75 s; up to 95 s on the shared machine | Yes |
| Memory with a full retry window | 1.5 GiB, flat | 1.0 GiB after 20 minutes; 1.1 to 1.3 GiB in the second hour of the [soak](first-release-scaling.md#soak) | Yes |
| Serving after a restart | 10 s | 4.3 to 9.1 s | Yes |
| Serving after a restore | 30 s | 7.9 s from a recent copy; 10 to 36 s by an image on separate machines | Mostly |

## Side by side

On the idle machine, in milliseconds, alternating. The baseline is commit 0368a42. Both are built without cgo, as a release is.

| System | Run | p50 | p99 | p99.9 | Revoke p99 |
|---|---|---|---|---|---|
| No-op server | 20 s | 0.29, 0.28, 0.30 | 0.95, 0.90, 1.6 | 1.9, 3.1, 6.5 | |
| grantd | `polaris`, 45 s | 0.30, 0.32, 0.30 | 0.99, 1.1, 0.95 | 2.4, 2.7, 2.0 | 141, 143, 141 |
| grantd | `storm`, 60 s | 0.31, 0.30, 0.38 | 1.2, 1.1, 2.3 | 3.0, 2.9, 5.6 | 145, 143, 150 |
| Baseline | `polaris`, 30 s | 0.51, 0.50, 0.49 | 6.0, 2.5, 1.6 | 20, 21, 16 | 152, 145, 139 |

The third `storm` run had 0.4% of steal time, and the others 0.1% at most. These references were measured separately:

| System | Run | p50 | p99 | p99.9 | Revoke p99 |
|---|---|---|---|---|---|
| grantd without leases | 50,000 grants, 10 s | 47, 48, 47 | 65, 94, 66 | 89, 126, 79 | 103, 126, 110 |
| etcd 3.7.4 | 1M keys, 5,000 reads/s, 10 s | 117, 119, 115 | 157, 159, 155 | 159, 167, 157 | 78, 81, 79 |
| etcd 3.7.4 | 10,000 reads/s | 124, 133, 123 | 176, 565, 237 | 184, 614, 278 | 89, 413, 147 |
| etcd 3.7.4 | 40,000 reads/s | 182, 184, 165 | 1,425, 974, 909 | 1,622, 1,212, 1,007 | 1,245, 802, 909 |

etcd has 50 connections, rests for 30 s after its load, and its late answers count at their real latency. It stalls at the higher
rates, so compare with its best p99, 155 ms. It loads about twice as fast as grantd, and its best write latency is lower.

```sh
grantd bench --duration 45s
grantd bench --workload storm --duration 60s
grantd bench --target noop --duration 20s
grantd bench --disable-leases --grants 50000 --connections 5000 --duration 10s
go -C benchmarks run ./etcd --workload curve --grants 1000000 --settle 30s
```

## Long runs

`grantd bench --duration 20m` on the shared machine. No check failed.

| Site | p50 | p99 | p99.9 | Worst 1 s p99 | Revoke p99 | CPU per check | Peak RSS |
|---|---|---|---|---|---|---|---|
| a | 0.35 ms | 2.1 ms | 4.7 ms | 41 ms | 141 ms | 137 µs | 978 MiB |
| b | 0.36 ms | 2.2 ms | 4.9 ms | 42 ms | 135 ms | 142 µs | 976 MiB |
| c | 0.35 ms | 2.1 ms | 12 ms | 54 ms | 154 ms | 137 µs | 939 MiB |

The no-op server's p99 was 1.4 ms in the minute after. Site c has no second replica to hedge to while its own collects garbage.
Most of the CPU per check at this rate is system calls, wake-ups and the writes.

Unary calls (`--interface grpc`) miss the latency targets at this rate, so use the SDK's stream or `CheckStream`. With eight cores the
generator cannot send them: 22% of the checks were late over 20 minutes, and 26% of the no-op server's over one. With 20 cores for 7 minutes,
the median was 1.0 ms, the p99 123 ms, and 0.8% were late. The no-op server's p99 was then 3.8 ms over 20 s.

## Latency against load

Five replicas with 1M grants, 50 connections and 400 writes/s, on the idle machine. The chart has all three
runs of each system, in steps of 4 s for grantd, 3 s for the no-op server and 10 s for etcd. `GRANTS=1000000 benchmarks/run results load`
repeats it.

![Check latency against load](../images/load.png)

| Checks/s | grantd p99, ms | No-op server | etcd |
|---|---|---|---|
| 5,000 | 0.54, 0.51, 0.58 | 0.39, 0.41, 0.56 | 157, 159, 155 |
| 40,000 | 0.98, 0.94, 0.86 | 0.76, 0.79, 1.2 | 1,425, 974, 909 |
| 80,000 | 1.7, 1.4, 1.3 | 1.1, 1.2, 1.8 | Failed |
| 640,000 | 3.1, 2.8, 3.0 | 2.1, 2.1, 2.6 | |

The highest rate of one replica with a p99 under 10 ms, in thousands of checks/s
(`grantd bench --workload saturation --grants 1000000 --duration 1s`):

| Interface | grantd | No-op server |
|---|---|---|
| SDK stream | 1,139, 1,499, 1,258 | 2,158, 2,040, 2,158 |
| Batch | 450, 838, 778 | 2,520, 1,680, 2,400 |
| Batch, `--connections 4` | 975, 1,049, 1,125 | Not measured |
| Unary gRPC | 53, 53, 53 | 71, 67, 57 |
| JSON | 26, 28, 34 | 41, 37, 43 |

The batches set `allow_pending`. Checks whose answer a write is changing share them with the others, and the client repeats those
that come back `PENDING`. They are 0.2% of the load and a class of their own, with a p99 of 53 to 56 ms over both calls. Without
`allow_pending` they delay their whole batch, and the rate is about 160.

## Overload

One caller offers one replica three times its capacity for 4 s, and then half of it. A second caller sends 1,000 checks/s and
50 writes/s. Three runs on the idle machine, with one core per replica for checks, because the generator cannot
offer more, and two for grants.

| Flood | Capacity, 1,000/s | Done in time, % of it | `OVERLOADED` after, p50 ms | Last failure after the peak, ms | Own revoke p99, ms | Second caller's check p99, ms |
|---|---|---|---|---|---|---|
| SDK stream | 637, 840, 719 | 80, 89, 87 | 27, 8, 8 | 456, 49, 46 | 139, 137, 141 | 13, 14, 14 |
| Batch | 640, 760, 640 | 26, 52, 63 | 92, 61, 61 | Over 4,000, 11, 0 | 141, 145, 149 | 30, 27, 51 |
| Unary gRPC | 37, 40, 38 | 7, 6, 6 | Never | 2,398, 2,424, 2,007 | 270, 225, 241 | 116, 116, 107 |
| JSON | 19, 19, 18 | 7, 7, 7 | Never | Over 4,000 | 149, 155, 155 | 25, 23, 31 |
| Grants in batches | 37, 39, 39 | 102, 94, 78 | 34, 35, 44 | 0, 0, 8 | 303, 327, 380 | 16, 25, 50 |

In time means within 200 ms for a check and 1.5 s for a grant. In all these runs at least 99.99% of the checks used a lease, and no
call of the second caller failed. The flood's own grants took 0.8 to 1.0 s at the median, so revokes overtook them. In the first batch
run the generator fell 2.6 s behind.

- A unary check is slowed, not refused, because a refusal costs as much. The replica keeps 80% or more of its throughput, and the excess
  waits in the flooding client, which should bound its calls in flight.
- With one core, a flood of grants costs the replica its lease. It refuses checks with `LAGGING`, and revokes through it take 1.3 to 2.2 s.
- JSON clients that reconnect after each timeout can do more harm. With up to 4,000 connections, the throughput fell to a third in two of three
  runs, and the second caller's checks took 1 to 2 s. The generator was overloaded too.

```sh
grantd bench --workload overload --grants 300000 --duration 800ms --check-rate 20000 --replica-cores 1
grantd bench --workload overload --grants 300000 --duration 800ms --check-rate 20000 --interface json --connections 1000
```

## Expiry storm

`grantd bench --workload storm --duration 4m`, on the shared machine: check p99 3.3 ms, revoke p99 162 ms, no failed check.

![Latency through an expiry storm](../images/storm.png)

## Failures at peak load

`grantd bench --workload failover --duration 240s`, on the shared machine. No check failed when the leader was killed,
paused or cut off. All clients share one generator process, so a kill shows at every site while it closes their connections.

![Latency through thirteen faults](../images/failover.png)

## Other operations

`grantd bench --workload operations --duration 15s`: one call at a time beside 400 writes/s. Two clusters at a time shared the otherwise
idle machine, on separate cores. Each cell is the range of three runs' medians, in milliseconds, at 3M grants.

| Operation | gRPC | JSON | SDK | CLI | gRPC at 1,000 grants |
|---|---|---|---|---|---|
| Any write, or a batch of 100 | 108 to 130 | 112 to 135 | 111 to 130 | 137 to 163 | 110 to 123 |
| Check, get, status, list roles | 0.3 to 0.5 | 0.3 to 0.8 | 0.1 to 0.5 | 17 to 26 | 0.4 to 0.6 |
| Batch of 100 checks | 0.5 to 0.9 | 1.3 to 1.9 | 0.5 to 0.9 | | 0.8 |
| Check by a quorum round | 33 to 34 | 34 | 33 to 34 | 50 to 61 | 34 |
| Explain, or one page of a list | 2 to 12 | 3 to 8 | 2 to 9 | 21 to 35 | 0.8 to 2.1 |
| All 190,000 grants of one subject | 2,600 to 2,900 | 5,000 to 5,400 | 2,000 to 2,800 | 4,000 to 4,900 | 21 to 45, for about 60 |

100 watchers change the check p99 by less than its spread between runs (`--watchers 100`).
