# What the fixes in version 0.6.0 cost

Under `polaris-vm`, three runs of each commit show no cost: no median of commit 3b2469d2 is above the range of version 0.5.0. No run had a wrong answer.
The host was noisy and the ranges are wide, so a cost of a few percent is not excluded. The quietest runs suggest 2 to 4% more CPU time per check.

## Availability, format and protocol

Each [bug's entry](../bugs/README.md) has the cost of its own fix. These affect every cluster:

| Kind | Cost |
|---|---|
| Availability | Voters that derive different results without a quorum for either refuse all calls. The correction of a step back of the witnesses can need `accept-time`. A cold start waits up to 1 s longer beside a one-way link. |
| Format | Cluster format 6, which version 0.5.0 cannot open. The way back is a [restore](../../docs/upgrading.md). |
| Protocol | A quorum round needs a new answer of each counted voter's witness. A replica publishes one more view for each report. |
| Programs | The [breaking changes](../../CHANGELOG.md#breaking-changes) refuse some input that version 0.5.0 accepted. |

## The second comparison, with equal links

It repeats the [first one](#method) with commit 3b2469d2 as the later commit. A third copy of that commit's binary was the generator, so the nodes of both commits talked through the delay proxy within a site.
The check latencies therefore do not compare with the published ones. A cell is the median and the range of three alternating runs.

| | 8198122d | 3b2469d2 |
|---|---|---|
| Steal, % | 2.6 (0.20–13.0) | 0.13 (0.09–12.9) |
| Wrong answers and failed writes | 0 | 0 |
| Failed checks, of 9.6M in each run | 0 (0–1,405) | 0 |
| Check p50, ms | 0.808 (0.792–0.848) | 0.768 (0.768–0.920) |
| Check p99, ms | 3.46 (2.85–38.9) | 2.85 (2.75–9.09) |
| Revoke p50, ms | 105.5 (104.4–105.5) | 104.4 (104.4–106.5) |
| Revoke p99, ms | 119.8 (117.8–215.0) | 119.8 (118.8–135.2) |
| CPU per check, µs | 136.1 (130.9–140.2) | 136.0 (133.7–144.8) |
| CPU per write on all replicas, µs | 2,152 (2,071–2,259) | 2,190 (2,111–2,425) |
| Peak resident memory of a replica, MiB | 1,110 (1,083–1,136) | 1,103 (1,087–1,104) |
| Time to load the grants, s | 87.4 (78.3–104.2) | 82.6 (79.2–93.3) |

The third run of each commit had 13% steal, and the highest p99 values. The 1,405 failed checks were late answers in that run. The earlier commit's first run had 2.6% steal, so **its medians are inflated, and the lower latencies are no gain**.
The runs with at most 0.2% steal used 130.9 µs per check before the fixes (one run), and 133.7 and 136.0 µs after them. The reports themselves were not kept.

The same comparison with the intermediate commit b27bc1c5 had no wrong answer and no failed call. From 8198122d to that commit, the median CPU time per check went from 131.5 (129.0–136.7) to 136.0 µs (132.9–137.6),
the check p50 from 0.768 (0.760–0.816) to 0.784 ms (0.768–0.840), and the p99 from 2.85 (2.66–3.20) to 2.94 ms (2.72–6.27, the last with 6.3% steal). The revoke p50 stayed at 104.4 ms, and its p99 went from 117.8 to 118.8 ms.
CPU per write went from 2,061 to 1,971 µs, peak memory from 1,111 to 1,104 MiB, and the load time from 78.5 to 82.0 s.

The rest of this entry is the first comparison. **It cannot tell what the fixes cost a check**, because its two commits had [different links within a site](#the-links-within-a-site-differed).

## Method

| | |
|---|---|
| Before | 8198122d1db060612b372b19497835cabf5a0a16 |
| After | 06d715e67a73f26524f22e7a8350343f4886688e, 83 commits later |
| Hardware | **One machine, with all nodes as processes**: a VM with 32 AMD EPYC cores, 128 GiB and ext4. It ran nothing else, but its host had other tenants. |
| Cores | 2 for each of the six voters, 2 for the delay proxy and 18 for the load generator |
| Simulated round trips | 30 ms for sites a-b, 42 for b-c and 75 for a-c. None is added within a site. |
| Load | 3M grants, then 40,000 checks/s through the Go SDK over 5,000 connections and 400 writes/s, for 240 s |
| Order | Three runs of each commit, alternating, with the earlier commit first and no warm-up run |

Each commit was built with Go 1.26.8 in its own checkout. The later one, in `candidate`, supplied the generator and the SDK of all runs:

```sh
CGO_ENABLED=0 go build -o grantd.bin ./cmd/grantd
../candidate/grantd.bin bench --executable $PWD/grantd.bin --workload polaris-vm --duration 240s --json
```

[docs/performance.md](../../docs/performance.md#method) defines the figures. A percentile is at most 1.6% too high, so 118 and 119 ms are adjacent buckets. The report has no p90.
A check is contended if a write of its key was in flight. Only an extract of each report was kept.

### The links within a site differed

`grantd bench` connects the nodes of a site directly only if `--executable` is the generator's own binary (`HasDirectSiteLinks` in `internal/dev/bench/setup.go`).
The earlier commit's confirmations therefore passed through the proxy, and the later commit's did not. This was found in the code after the runs.
It affects the rows marked †: **neither the lower check latency nor the 11% more CPU per check can be attributed to the fixes.**
A repetition should run each commit with its own generator, or both with a third copy of the binary.

## Results

Latencies are those of the slowest site.

| | Before 1 | Before 2 | Before 3 | Median | After 1 | After 2 | After 3 | Median |
|---|---|---|---|---|---|---|---|---|
| Steal, % | 49.4 | 0.173 | 0.13 | **0.173** | 0.19 | 0.226 | 0.141 | **0.19** |
| Wrong answers | 0 | 0 | 0 | **0** | 0 | 0 | 0 | **0** |
| Failed checks, of 9.6M | 19,930 | 0 | 0 | **0** | 0 | 0 | 0 | **0** |
| Failed writes | 0 | 0 | 0 | **0** | 0 | 0 | 0 | **0** |
| Check p50, ms † | 8.13 | 0.776 | 0.752 | **0.776** | 0.464 | 0.468 | 0.468 | **0.468** |
| Check p99, ms † | 129 | 2.82 | 2.62 | **2.82** | 1.5 | 1.58 | 1.54 | **1.54** |
| Check p99.9, ms † | failed | 6.53 | 6.08 | **6.53** | 5.12 | 5.7 | 5.44 | **5.44** |
| Slowest check, ms † | failed | 49.2 | 53.2 | **53.2** | 47.6 | 51.7 | 52.2 | **51.7** |
| Check p99 of the worst second, ms † | failed | 7.94 | 5.82 | **7.94** | 7.81 | 7.74 | 8.06 | **7.81** |
| Uncontended check p99, ms † | 129 | 2.72 | 2.53 | **2.72** | 1.47 | 1.54 | 1.5 | **1.5** |
| Uncontended check p99.9, ms † | failed | 5.38 | 5.18 | **5.38** | 3.14 | 4.16 | 3.3 | **3.3** |
| Contended check p99, ms † | 162 | 40.4 | 40.4 | **40.4** | 39.9 | 39.9 | 39.9 | **39.9** |
| Revoke p50, ms | 139 | 104 | 104 | **104** | 104 | 104 | 103 | **104** |
| Revoke p99, ms | 385 | 118 | 118 | **118** | 119 | 118 | 120 | **119** |
| Slowest revoke, ms | 729 | 266 | 287 | **287** | 156 | 152 | 172 | **156** |
| Grant p50, ms | 147 | 104 | 104 | **104** | 104 | 104 | 104 | **104** |
| Grant p99, ms | 442 | 119 | 119 | **119** | 119 | 120 | 119 | **119** |
| CPU per check, µs † | 163 | 130 | 129 | **130** | 140 | 145 | 144 | **144** |
| Peak resident memory of a replica, MiB | 1,110 | 1,112 | 1,106 | **1,110** | 1,089 | 1,066 | 1,137 | **1,089** |
| Time to load the grants, s | 106 | 84.7 | 84.2 | **84.7** | 93.7 | 80 | 82.8 | **82.8** |
| Generator's lateness p50, ms | 0.38 | 0.049 | 0.048 | **0.049** | 0.048 | 0.049 | 0.048 | **0.048** |
| Generator's lateness p99, ms | 15.2 | 0.304 | 0.3 | **0.304** | 0.288 | 0.3 | 0.284 | **0.288** |

In the first run the hypervisor withheld 49% of the CPU time. All of its 19,930 failed checks were answers later than 200 ms. It counts in the medians, which thus take the worse of the other two runs in most rows.

The p50 / p99 of each site, in ms:

| | Before 1 | Before 2 | Before 3 | After 1 | After 2 | After 3 |
|---|---|---|---|---|---|---|
| Check at a | 8.06 / 124 | 0.768 / 2.82 | 0.752 / 2.62 | 0.46 / 1.5 | 0.468 / 1.57 | 0.464 / 1.54 |
| Check at b | 8.13 / 129 | 0.776 / 2.69 | 0.752 / 2.53 | 0.464 / 1.46 | 0.468 / 1.54 | 0.468 / 1.47 |
| Check at c | 8.06 / 119 | 0.768 / 2.82 | 0.752 / 2.5 | 0.46 / 1.49 | 0.468 / 1.58 | 0.468 / 1.5 |
| Revoke at a | 133 / 385 | 98.3 / 112 | 98.3 / 112 | 98.3 / 114 | 98.3 / 113 | 98.3 / 113 |
| Revoke at b | 116 / 340 | 82.9 / 96.3 | 82.9 / 96.3 | 82.9 / 96.3 | 82.9 / 97.3 | 82.9 / 97.3 |
| Revoke at c | 139 / 377 | 104 / 118 | 104 / 118 | 104 / 119 | 104 / 118 | 103 / 120 |

The CPU time of one write on each replica, in µs, comes from 10 s of writes without checks after each run:

| Run | a1 | a2 | b1 | b2 | c1 | c2 | Sum |
|---|---|---|---|---|---|---|---|
| Before 1 | 295 | 275 | 545 | 261 | 273 | 300 | 1,949 |
| Before 2 | 290 | 394 | 305 | 596 | 295 | 275 | 2,155 |
| Before 3 | 253 | 288 | 509 | 278 | 230 | 278 | 1,836 |
| After 1 | 237 | 276 | 646 | 306 | 316 | 313 | 2,094 |
| After 2 | 334 | 602 | 658 | 566 | 351 | 354 | 2,865 |
| After 3 | 246 | 333 | 546 | 330 | 295 | 298 | 2,048 |

The median sum rose by 7%, from 1,949 to 2,094 µs. The ranges overlap, so three such short samples neither show nor exclude a cost.

### Against the published runs

Commit 3e51d8f has the same Go code as the earlier commit, apart from tests, and [its runs](runs-of-0.5.0.md) had direct links. They ran on another machine of the same type, and did not alternate with these.

| Median (range) | 3e51d8f | After |
|---|---|---|
| Check p50, ms | 0.46 (0.46–0.48) | 0.47 (0.46–0.47) |
| Check p99, ms | 1.54 (1.5–1.6) | 1.54 (1.5–1.58) |
| Check p99.9, ms | 5.38 (4.74–5.76) | 5.44 (5.12–5.7) |
| CPU per check, µs | 143 (140–148) | 144 (140–145) |

## Where the time goes

The figures are medians of the later commit's three runs. The p99 is where the slowest 1% begins. The lower bounds are calculated from the simulated round trips alone.

| Item | Typical (p50), or share | Slowest 1% (p99) | Lower bound | How it was counted |
|---|---|---|---|---|
| Check | 0.468 ms | 1.54 ms | 0 ms between sites. The hardware's bound was not measured. | 100% of the checks were confirmed within their site. That takes two loopback round trips: client to replica, and replica to confirmer. |
| Of that, the generator's lateness | 0.048 ms | 0.288 ms | 0 ms | From the scheduled to the actual send |
| Contended check, 0.2% of all | 0.752 ms | 39.9 ms | 37.5 ms for the longest wait | Sites a and c must [between them block for their round trip](../decisions/racing-checks.md): 75 / 2. |
| Revoke from a | 98.3 ms | 113 ms | 75 ms | A write waits for every lease holder, so it needs one round trip to the farthest site. |
| Revoke from b | 82.9 ms | 97.3 ms | 42 ms | The same |
| Revoke from c | 104 ms | 119 ms | 75 ms | The same |
| Grant from c | 104 ms | 119 ms | 75 ms | The same |
| Replicas computing, system calls included | 48% of their cores' time | | | 143.6 µs × 40,000 checks/s = 5.7 of 12 cores |
| Of that, writes | About 7 of the 48 points | | | 2,094 µs × 400 writes/s = 0.84 cores. An estimate, from the period without checks |
| Replicas idle or waiting | 52% | | | The remainder. The report does not say for what they waited. |
| Replicas on disk | Not measured | | | |
| Replicas sending | Not measured | | | Its CPU time is part of the 48%. |

Why the slowest were slow, as far as the data shows:

- **The very slowest checks raced a write.** At every site of every run of the later commit, the slowest check was contended, and took 24 to 52 ms. No uncontended check took more than 15.4 ms. The contended p99 is 2.4 ms above its bound.
- **That does not explain the p99.** Contended checks can be at most a fifth of the slowest 1%. Without them the p99 falls only from 1.54 to 1.5 ms, and the p99.9 from 5.44 to 3.3.
- **The tail is steady.** The median second of a site had a p99 of 1.38 to 1.49 ms, and only 1 to 3 of its 240 seconds exceeded 5 ms. Steal was at most 0.23%, and the generator never collected garbage. The cause of the uncontended tail was not measured.
- **Writes follow the distance.** From c, the round trip is 72% of the p50. The other 29 ms, and the further 14 ms to the p99, were not broken down. They include the wait for the next log entry, which the leader appends every 24 ms.

The runs did not measure the time on disk, the latency of fsync, the time spent sending, the bytes sent, the causes of waiting, each replica's CPU time under checks, or the hardware's least time for a check or a write.
They had no faults, groups, conditions or deny rules, so they say nothing about the cost of the fixes on those paths.
