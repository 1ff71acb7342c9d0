# Benchmark runs and targets of versions 0.1.0 to 0.4.0

<!-- Generated from benchmarks/results by benchmarks/report. Edit past_runs.md.tmpl there. -->

This was the performance page of version 0.4.0, which it calls the current version. The first, second and third releases are versions 0.1.0, 0.2.0 and 0.3.0.

The reference workload, `polaris`, sends 40,000 checks/s through the Go SDK and 400 writes/s to five 2-core replicas, with mutual TLS, fsync and signed time.
The three sites are 30, 42 and 75 ms of round trip apart. [benchmarks/README.md](../../benchmarks/README.md) has the other workloads and the commands.

- The load is an open loop, and latency counts from the scheduled send. Every answer is verified, and no run in these tables had a wrong one.
- A check has **failed** if it gets an error, or no answer within 200 ms. Every check counts, so a percentile can read "failed".
- The **no-op** server is the control. It gives a constant answer over grantd's transports, and takes no writes.
- **Steal** is the CPU time that the hypervisor withheld. A few percent of it decide the tail, so compare only runs with similar steal.
- A cell is the median over the runs, with their range. Latencies are in milliseconds, at the worst site.
- **Only 9fba0b1 and edd4f1d are commits of the current version.** aa159ba is the first release, eba8a79 the second and cc7d7f3 the third. 0368a42 precedes the first, and all other commits are from the development of the third.

## Targets

Latencies and ratios use the medians of the tables below. A target of zero uses the worst run. Only the first set measures the current version, against earlier runs of aa159ba on another VM. The others measure the third release.

| Set and its steal | Measure | Target | Measured | Result |
|---|---|---|---|---|
| `polaris`, current version, 0.3% (0.2%–0.4%) | p99 / aa159ba's | ≤ 1× | 0.83× | Met |
| | Worst second's p99 / aa159ba's | ≤ 0.5× | 0.037× | Met |
| | p99.9 / aa159ba's | ≤ 0.5× | 0.18× | Met |
| | CPU per check / aa159ba's | ≤ 0.5× | 0.69× | **Missed** |
| | Revoke p99 | ≤ 130 ms | 116 ms | Met |
| | Loading time of 79.6 (74.1–81.6) s / aa159ba's | ≤ 1× | 1.07× | **Missed** |
| | RSS | ≤ 1126 MiB | 1030 MiB | Met |
| `polaris` at b9f9ec6, 0.3% (0.2%–23.0%) | p99 / no-op's | ≤ 1.2× | 1.24× | **Missed** |
| | The same over 20 minutes, at 11.4% of steal | ≤ 1.2× | 3.94× | **Missed** |
| | p99.9 without racing checks / no-op's | ≤ 2× | 1.34× | Met |
| `unary`, 2.6% (1.0%–2.9%) | gRPC p99 / no-op's | ≤ 2× | 1.52× | Met |
| | JSON p99 / no-op's | ≤ 2× | 1.28× | Met |
| `hot`, 0.2% (0.2%–1.2%) | p99 of checks that race a write | ≤ 45 ms | 38.4 ms | Met |
| | p99 straight after an acknowledgement | ≤ 2 ms | 0.73 ms | Met |
| `faults`, 0.3% (0.2%–6.1%) | Longest revoke across a crash | ≤ 300 ms | 295 ms | Met |
| | Longest revoke across a site's loss | ≤ 600 ms | 623 ms | **Missed** |
| | Failed checks in crashes | 0 | 2 | **Missed** |
| | The same at 3M grants and 35.0% of steal | 0 | 27 | **Missed** |
| | Failed checks in other faults / aa159ba's | ≤ 0.1× | 0.19× | **Missed** |
| `storm`, 24.7% | p99 without racing checks / that of `polaris` at b9f9ec6 | ≤ 2× | 4.22× | **Missed** |
| | Failed checks | 0 | 0 | Met |
| `noisy`, 3.9% | p99 beside the worst caller | ≤ 5 ms | 3.36 ms | Met |
| | Failed checks | 0 | 0 | Met |
| `outage`, 0.6% (0.6%–2.9%) | Failed checks after the failover | 0 | 0 | Met |
| | Longest revoke of any run | ≤ 1000 ms | 631 ms | Met |
| `teams`, 0.8% | p99 / that without groups | ≤ 1.2× | 1.53× | **Missed** |
| `saturation`, 2.6% | One replica's stream capacity (840k checks/s) / aa159ba's | ≥ 1× | 0.75× | **Missed** |
| `polaris-10x`, 30.0% | p99 / no-op's, on 4 cores a replica | ≤ 2× | 1.12× | Met |
| | Failed checks | 0 | 1 | **Missed** |

The remaining targets rest on a few runs, mostly on smaller machines. All but the last are of the third release. The links have their methods.

| Measure | Target | Measured | Result |
|---|---|---|---|
| [Beside a bulk load](real-machines.md#a-long-load-beside-the-checks): p99 / idle p99; failed checks; seconds without a lease | ≤ 2×; 0; 0 | 2.9×; 1 of 50M; 3 | **Missed** |
| [Goodput at three times the capacity](../decisions/overload-order.md#three-times-the-capacity); recovery | ≥ 80%; 1 s | JSON 29–37%, others 71% or more; 1 s only for the SDK | **Missed** |
| [Single checks/s over 1,000 connections](../decisions/overload-order.md#other-measurements) / eba8a79's | ≥ 2× | 1.8–2.0×, or 20–23k a core | **Missed** |
| [Stream capacity with groups](group-check-cost.md#end-to-end) / without | ≥ 70% | 62–79%, with unverified answers | **Missed** |
| [A forwarding agent's CPU per check](../decisions/overload-order.md#other-measurements) / eba8a79's | ≤ 0.5× | 0.81× | **Missed** |
| [Revoke p99 with local answers](second-release-machines.md) | ≤ 170 ms | 180 ms for the second release | Not measured |

## One machine

The machines are VMs with 32 AMD EPYC cores. The replicas, the delay proxy and the load have their own cores.
In `polaris`, cc7d7f3 alternated with 9fba0b1, whose generator ran `grantd bench --executable FILE --workload polaris --duration 240s` for both.
On an earlier VM, eba8a79 alternated with b9f9ec6. The versions also alternated in the `-3M` sets. The other runs of aa159ba are earlier ones.
`first` and `long` are `polaris` on another VM. `outage` has one run for each lost site, and counts its failover. Its generator ran late, which inflates its latencies.
`may-freeze` is `polaris` with `--may-freeze` and no VMClock device, for which each version ran its own generator. The current version then takes a quorum round for every check, which two cores cannot sustain.

| Set | System | Commit | Runs | Grants | Connections | Steal | Check p99 | p99.9 | Worst second's p99 | Failed checks | Revoke p99 | CPU per check, µs |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `first` | grantd | 0368a42 | 1 × 120 s | 3M | 5000 | 3.0% | 17.2 | 131 | 186 | 40 | 164 | 141 |
| `polaris` | grantd | aa159ba | 3 × 240 s | 3M | 5000 | 0.6% (0.3%–44.2%) | 0.87 (0.85–16.4) | 18.2 (17.9–42) | 41.5 (25.3–62.5) | 0 | 143 (141–246) | 125 (124–144) |
| `polaris` | grantd | b9f9ec6 | 3 × 240 s | 3M | 5000 | 0.3% (0.2%–23.0%) | 0.74 (0.73–8.06) | 3.2 (3.17–21) | 2.62 (1.78–44) | 0 | 116 (116–184) | 87.8 (85.8–99.4) |
| `polaris` | grantd | cc7d7f3 | 3 × 240 s | 3M | 5000 | 0.2% (0.1%–0.5%) | 0.72 (0.69–0.75) | 2.98 (2.91–3.84) | 1.97 (1.73–2.08) | 0 | 115 | 84.3 (83.1–87.7) |
| `polaris` | grantd | eba8a79 | 3 × 240 s | 3M | 5000 | 0.2% (0.1%–0.2%) | 2.94 (2.3–3.81) | 17.7 (17.4–33.3) | 52.2 (29.7–84) | 0 | 145 (141–152) | 121 (115–122) |
| `polaris` | grantd | 9fba0b1 | 3 × 240 s | 3M | 5000 | 0.3% (0.2%–0.4%) | 0.73 (0.7–1.02) | 3.2 (2.94–6.27) | 1.54 (1.46–8.06) | 0 | 116 (115–117) | 86.4 (83.5–86.4) |
| `polaris` | No-op | b9f9ec6 | 3 × 24 s | 3M | 5000 | 0.3% (0.2%–6.2%) | 0.6 (0.58–1.97) | 1.23 (1.18–6.14) | 0.74 (0.72–8.19) | 0 | - | 46.2 (44.5–47.8) |
| `polaris` | No-op, after eba8a79 | b9f9ec6 | 3 × 24 s | 3M | 5000 | 0.4% (0.2%–1.4%) | 0.66 (0.57–0.71) | 1.2 (0.9–3.49) | 2.56 (0.63–3.58) | 0 | - | 48 (43.1–48.5) |
| `long` | grantd | b9f9ec6 | 1 × 1200 s | 3M | 5000 | 11.4% | 2.08 | 6.46 | 13.4 | 0 | 122 | 88 |
| `long` | No-op | b9f9ec6 | 1 × 60 s | 3M | 5000 | 3.1% | 0.53 | 1.06 | 1.58 | 0 | - | 45.7 |
| `may-freeze` | grantd | cc7d7f3 | 3 × 120 s | 3M | 5000 | 0.2% (0.1%–0.8%) | 0.78 (0.73–0.86) | 3.2 (3.14–4.99) | 3.17 (1.31–3.71) | 0 | 117 (116–121) | 96.8 (90.2–99.6) |
| `may-freeze` | grantd | edd4f1d | 3 × 120 s | 3M | 5000 | 1.0% (0.8%–1.7%) | failed | failed | failed | 4.77M | 223 | 246 (245–246) |
| `unary` | grantd, gRPC | b9f9ec6 | 3 × 12 s | 300k | 5000 | 2.6% (1.0%–2.9%) | 1.63 (1.54–1.65) | 6.66 (6.4–10.1) | 4.35 (4.03–7.3) | 0 | 114 (114–116) | 105 (104–108) |
| `unary` | grantd, JSON | b9f9ec6 | 3 × 12 s | 300k | 5000 | 0.7% (0.2%–0.9%) | 1.41 (1.25–1.7) | 5.38 (4.74–14.7) | 2.75 (2.72–11.4) | 0 | 113 (113–116) | 97.9 (85.1–106) |
| `unary` | No-op, gRPC | b9f9ec6 | 3 × 12 s | 300k | 5000 | 0.2% (0.2%–1.7%) | 1.07 (1.06–1.26) | 2.21 (1.5–4.35) | 1.63 (1.1–3.23) | 0 | - | 54.3 (52.8–60.2) |
| `unary` | No-op, JSON | b9f9ec6 | 3 × 12 s | 300k | 5000 | 0.4% (0.1%–0.5%) | 1.1 (1.01–1.22) | 2.75 (1.55–8.45) | 1.2 (1.17–2.78) | 0 | - | 52.4 (50.7–55) |
| `hot` | grantd | aa159ba | 3 × 10 s | 300k | 5000 | 0.9% (0.4%–30.7%) | 55.8 (55.3–56.8) | 78.8 (77.8–79.9) | 58.4 (58.4–59.9) | 0 | 143 (143–158) | 140 (134–150) |
| `hot` | grantd | b9f9ec6 | 3 × 12 s | 300k | 5000 | 0.2% (0.2%–1.2%) | 20.5 (20.2–20.5) | 37.4 (37.4–37.9) | 22.3 (22.3–23.8) | 0 | 116 (114–118) | 96.5 (91.8–98.8) |
| `hot-3M` | grantd | aa159ba | 3 × 60 s | 3M | 5000 | 24.2% (3.4%–59.0%) | 56.3 (56.3–78.8) | 79.9 (78.8–184) | 60.4 (59.9–failed) | 0 (0–1120) | 148 (143–541) | 141 (139–142) |
| `hot-3M` | grantd | 2429e86 | 3 × 60 s | 3M | 5000 | 57.3% (46.8%–59.0%) | 141 (32.8–failed) | failed (57.3–failed) | failed (73.7–failed) | 2600 (0–52.4k) | 332 (184–541) | 154 (152–169) |
| `hot-3M` | No-op | 2429e86 | 4 × 15 s | 3M | 5000 | 41.5% (1.3%–63.5%) | 10.8 (0.74–29.7) | 29.7 (2.18–60.9) | 29.3 (1.63–73.7) | 0 | - | 73.5 (52.3–86.7) |
| `storm` | grantd | 6a03d80 | 1 × 120 s | 3M | 5000 | 24.7% | 3.1 | 6.4 | 5.31 | 0 | 128 | 116 |
| `storm` | grantd, small | b9f9ec6 | 1 × 24 s | 300k | 5000 | 0.1% | 0.69 | 2.98 | 1.12 | 0 | 116 | 84.3 |
| `outage` | grantd | 0fa6f6c | 3 × 144 s | 3M | 200 | 0.6% (0.6%–2.9%) | 42.5 (36.4–51.2) | 60.4 (42–61.4) | failed | 440 (289–445) | 211 (150–219) | 62 (56.7–68.1) |
| `teams` | grantd | fb9c9a3 | 1 × 240 s | 3M | 5000 | 0.8% | 1.04 | 4.29 | 6.34 | 0 | 122 | 110 |
| `teams` | no groups | fb9c9a3 | 1 × 60 s | 3M | 5000 | 0.1% | 0.68 | 3.58 | 2.43 | 0 | 117 | 88.7 |
| `noisy` | grantd | fb9c9a3 | 1 × 5 s | 3M | 500 | 3.9% | 3.36 | 8.83 | - | 0 | - | - |
| `saturation` | grantd | aa159ba | 1 × 1 s | 3M | 16 | 3.1% | 8.58 | 13.8 | 8.58 | 0 | 133 | 1.74 |
| `saturation` | grantd | 6a03d80 | 1 × 1 s | 3M | 16 | 2.6% | 7.49 | 11.5 | 7.49 | 0 | 115 | 2.31 |

## Faults

A fault stalls writes until the leases of the lost replicas end, and a check that races such a write waits with it.
Each cell has the failed checks of `hot`, and then the longest revoke. Two more runs of 2429e86 hit a time limit during heavy steal, and left no report.

| Commit | Runs | Grants | Connections | Steal | kill follower | kill leader | pause leader | power off follower | cut off leader | power off site |
|---|---|---|---|---|---|---|---|---|---|---|
| aa159ba | 3 × 60 s | 300k | 5000 | 0.8% (0.5%–5.4%) | 946 (852–950); 926 (877–950) | 169 (120–175); 934 (893–950) | 127 (120–146); 893 (877–926) | 956 (938–991); 909 (885–975) | 145 (101–175); 893 (844–918) | 39 (18–48); 958 (934–983) |
| b9f9ec6 | 3 × 60 s | 300k | 5000 | 0.3% (0.2%–6.1%) | 0; 227 (215–258) | 0 (0–2); 295 (291–303) | 52 (21–82); 442 (422–455) | 84 (48–101); 463 (348–475) | 11 (5–13); 438 (406–442) | 93 (69–98); 623 (598–631) |
| aa159ba | 3 × 90 s | 3M | 5000 | 29.7% (1.0%–43.0%) | 864 (810–964); 950 (926–950) | 179 (142–245); 926 (926–942) | 150 (86–174); 885 (876–950) | 908 (899–1020); 926 (926–942) | 122 (90–139); 926 (918–942) | 144 (75–248); 975 (942–999) |
| 2429e86 | 1 × 90 s | 3M | 5000 | 35.0% | 1; 348 | 26; 414 | 14; 451 | 120; 475 | 12; 426 | 81; 639 |

## Separate machines

No run here is of the current version. Each replica and load generator has its own VM, under `may-freeze`, and SDK checks use leases, which now [needs two settings](../../docs/deployment.md#clocks). A user-space network tunnel on the same cores sets most of the latency. Steal is that of the worst load machine.
Without an agent, such replicas of the third release [failed 20 to 51% of JSON checks](../decisions/overload-order.md#json-under-may-freeze-is-not-solved).

| Set | System | Commit | Runs | Grants | Connections | Steal | Check p50 | p99 | Failed checks | Revoke p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| `machines` | grantd, gRPC | eba8a79 | 2 × 20 s | 20k | 60 | 20.8% (11.5%–30.1%) | 121 (103–139) | failed | 127k (118k–136k) | 285 (283–287) |
| `machines` | grantd, gRPC | Before 2516a3e | 2 × 20 s | 20k | 60 | 13.6% (13.0%–14.3%) | 65.3 (65–65.5) | 105 (101–109) | 0 | 210 (203–217) |
| `machines` | No-op, gRPC | 2429e86 | 1 × 20 s | 20k | 60 | 20.9% | 5.06 | 108 | 38 | - |
| `polaris-10x` | grantd | 7bb0cc9 | 1 × 240 s | 30M | 20 | 30.0% | 4.93 | 14.8 | 1 | 348 |
| `polaris-10x` | No-op | 7bb0cc9 | 2 × 75 (30–120) s | 500k | 20 | 37.2% (33.1%–41.4%) | 4.93 (4.03–5.82) | 13.2 (9.6–16.9) | 0 | - |

An [hour with faults](soak.md) at b9f9ec6 had no wrong answer, but failed 0.68% of its checks.
The journal has runs of the three releases with [site losses and bulk loads](real-machines.md), [agents](second-release-machines.md) and [32 replicas](first-release-scaling.md).
It also [compares the second release with SpiceDB, OpenFGA and OPA](peer-comparison.md): for equal answers, the first two took 43 and 71 times the CPU per check.
