# Benchmarks of `polaris-vm` and `global` on a quiet machine

All runs used a quiet 32-core machine (AMD EPYC), loopback, and builds with `CGO_ENABLED=0`. The two variants of each section
alternated three times, without a discarded run. Latencies are in ms, and a percentile is that of the worst site.

## `polaris-vm` with 1 ms between zones, and with rolling freezes

Commit b5d84d37. These runs are below full size: 300,000 grants, with the full 40,000 checks/s, 400 writes/s and 5,000 connections.

    grantd bench --workload polaris-vm --grants 300000 --connections 5000 --write-cost-duration 0s --json \
        --zone-rtt 1ms --duration 60s                 # first variant
        --faults rolling-freezes --duration 120s      # second variant

No run had a violation. The generator's lateness was 0.31-0.40 at p99, and steal was 0.1-0.8%.

| 1 ms between zones | Failed checks of 2.4M | p50 | p99 | p99.9 | Worst second's p99 | Revoke p99 | CPU per check, µs | Peak RSS, MiB |
|---|---|---|---|---|---|---|---|---|
| Run 1 | 0 | 2.24 | 3.94 | 9.34 | 9.47 | 121 | 140 | 645 |
| Run 2 | 0 | 2.18 | 3.68 | 7.68 | 8.19 | 119 | 136 | 661 |
| Run 3 | 0 | 2.18 | 3.68 | 8.58 | 8.45 | 119 | 132 | 680 |

The median p99 of 3.68 ms misses the target of 3 ms.

| Rolling freezes | Failed checks of 4.8M | Failed writes | p50 | p99 | p99.9 | Longest outage | Revoke p99 | Slowest revoke | CPU per check, µs |
|---|---|---|---|---|---|---|---|---|---|
| Run 1 | 630 (0.013%) | 0 | 1.30 | 84 | 162 | 0 | 614 | 827 | 113 |
| Run 2 | **283,791 (5.9%)** | 0 | 1.04 | failed | failed | 6,875 | 7,012 | 8,192 | 120 |
| Run 3 | **280,541 (5.8%)** | 170 | 1.14 | failed | failed | 6,732 | 6,881 | 8,061 | 113 |

| Freeze, in order | Failed checks, runs 1, 2, 3 | Slowest revoke, runs 1, 2, 3 |
|---|---|---|
| Three of 100 ms | 0, 0, 0 | 238, 238, 219 |
| Three of 300 ms | 19, 23, 20 | 406, 430, 418 |
| Three of 1 s | 8, 12, 14 | 713, 688, 729 |
| Three of 2 s | 47, 42, 48 | 729, 713, 721 |
| c2 for 5 s | 49, 25, 28 | 770, 762, 672 |
| The leader b2 for 5 s | 11, 5, 5 | 737, 745, 721 |
| a1 and b1 for 5 s | 489, **221,154**, **220,234** | 827, 8,192, 8,061 |
| The leader for 30 s | 7, **62,530**, **60,192** | 705, 2,327, 2,163 |

Two of three runs had an outage of all sites for almost 7 s, during the freeze of a1 and b1 and at the start of the next freeze. In a run of 120 s the freezes
start 5 s apart, so each of the last three follows the previous recovery without a pause. The default run of 240 s leaves 5 s between them.
The [cause](../bugs/thawed-voter-is-a-third-fault.md) was found later. The failures in runs 2 and 3 were `CLOCK_DISAGREEMENT` (46,292; 80,740), `RECOVERING` (77,842; 55,169),
`NO_QUORUM` (64,647; 46,474), `UNREACHABLE` (64,306; 64,869), `LATE` (30,696; 33,288) and `DECISION_PENDING` (8; 1). All 630 of run 1 were `LATE`.

With one confirmer and two voters per site, a freeze leaves the other voter of the site without a local confirmer. The worst second's p99 was 54-170 ms
in each of the first 14 freezes, including those of 100 ms.
A later commit, bcf9605e, tests and records the cause of the outage.

## `polaris-vm` at full size: 7b3e5770 and c33380eb

3M grants, 240 s and 9.6M checks per run. The replicas had 12 cores, the delay proxy 2 and the generator 18. The generator and the SDK
were those of c33380eb on both sides. **The comparison does not show a gain of the servers,** because only the nodes of c33380eb bypassed the delay proxy within a site.
That [alone](runs-of-0.5.0.md#polaris-vm) makes a difference of about this size.

    grantd bench --executable SERVER_BINARY --workload polaris-vm --duration 240s --write-cost-duration 0s --json

No run had a failed check, a failed write or a violation.

| Commit | Run | p50 | p99 | p99.9 | Worst second's p99 | Revoke p99 | Slowest revoke | CPU per check, µs | Peak RSS, MiB | Load, s | Steal | Generator's lateness, p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 7b3e5770 | 1 | 0.82 | 4.03 | 17.9 | 38.4 | 122 | 170 | 138 | 1,244 | 89 | 0.85% | 0.38 |
| | 2 | 0.82 | 4.16 | 20.2 | 71.7 | 122 | 162 | 137 | 1,260 | 79 | 1.40% | 0.37 |
| | 3 | 0.84 | 3.55 | 9.2 | 26.4 | 121 | 291 | 142 | 1,236 | 76 | 0.63% | 0.34 |
| | **Median** | **0.82** | **4.03** | **17.9** | **38.4** | **122** | 170 | **138** | **1,244** | 79 | | |
| c33380eb | 1 | 0.46 | 1.62 | 5.5 | 9.5 | 120 | 291 | 143 | 1,101 | 81 | 0.49% | 0.30 |
| | 2 | 0.46 | 1.52 | 4.8 | 5.1 | 120 | 176 | 140 | 1,099 | 78 | 0.15% | 0.28 |
| | 3 | 0.47 | 1.60 | 5.3 | 8.3 | 120 | 223 | 142 | 1,069 | 85 | 0.46% | 0.30 |
| | **Median** | **0.46** | **1.60** | **5.3** | **8.3** | **120** | 223 | **142** | **1,099** | 81 | | |

The check p99 fell from 4.03 to 1.60 ms, and the ranges of p50, p99, p99.9 and RSS do not overlap. CPU per check and load time are within the earlier
commit's range. Checks that race a write had a p99 of 40-41 ms on both. Steal was higher in every run of 7b3e5770, which may account for a part of its tail.
The closest pair in steal, 0.63% and 0.49%, had a p99 of 3.55 and 1.62 ms.

## `global --scale 0.1`, without faults and with the loss of the busiest site

Commit 43e7f8cb: 3M grants, 50,000 checks/s and 100,000 at peak, 8.2M checks per run. The runs lasted 108 s, less than the 240 s that a decision needs.
Twelve replicas of 8 cores do not fit in 32, so nothing was pinned: the replicas, the delay proxy and the generator shared all cores.

    grantd bench --workload global --scale 0.1 --duration 108s --write-cost-duration 0s --json [--faults lose-site]

No run had a violation. **Every run missed the targets.** More than 1% of the checks failed, so the p99 of each whole run is infinite.

| Fault | Run | Failed checks | Failed writes | p50 | p99 before the peak | Longest outage | Revoke p99 | Slowest revoke | Load, s | Steal | Generator's lateness, p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| None | 1 | 778,894 (9.5%) | 499 | 31.2 | 89 | 2,033 | 2,195 | 2,490 | 105 | 2.0% | 22.8 |
| | 2 | 251,480 (3.1%) | 0 | 21.5 | 61 | 1,268 | 1,786 | 2,064 | 92 | 0.05% | 4.7 |
| | 3 | 211,838 (2.6%) | 0 | 22.8 | 51 | 1,303 | 1,655 | 2,195 | 92 | 0.05% | 4.6 |
| Site a lost | 1 | 205,163 (2.5%) | 12 | 27.1 | 72 | 231 | 1,671 | 2,163 | 95 | 0.08% | 24.3 |
| | 2 | 216,374 (2.6%) | 0 | 24.1 | 63 | 10 | 2,327 | 2,523 | 90 | 0.03% | 21.5 |
| | 3 | 1,997,428 (24.4%) | 49 | 100.4 | failed | 2,313 | 2,884 | 3,736 | 97 | 4.9% | 200.7 |

- CPU per check was 204-207 µs, and peak RSS 1,469-1,522 MiB.
- All failed checks were `LATE`, except 782 in the last run, of which 728 were `UNREACHABLE`.
- Without faults, 1 to 480 checks failed before the peak, and the 9 s of the write peak had 45-81% of all failures.
- Site a had no power from second 36 to second 55. All its replicas decided checks again 30, 32 and 45 s after power returned.

The machine was probably saturated. The replicas alone need about 20 cores at peak, the machine averaged 25 busy cores over each run including the bulk load,
and the generator's lateness at p99 was near or above the target of 5 ms. These runs therefore do not separate the servers' latency from the wait for a core.
They do not show the 5 ms on one machine, and the p99 was 51 ms or more before the peak too. No profile and no run of the no-op server was taken.
