# The published runs of version 0.5.0

All runs used a 32-core AMD EPYC VM that ran nothing else, loopback, and builds with `CGO_ENABLED=0`. The variants of a section alternated three times, and no run was discarded.
No run had a violation or a failed write. Latencies are in ms, and a percentile is that of the worst site.

## `polaris-vm`

The generator and the SDK were those of 3e51d8f on both sides. None of the 9.6M checks of a run failed.

    grantd bench --executable SERVER_BINARY --workload polaris-vm --duration 240s --write-cost-duration 0s --json

| Commit | Run | p50 | p99 | p99.9 | Worst second's p99 | Revoke p99 | Slowest revoke | CPU per check, µs | Peak RSS, MiB | Load, s | Steal | Generator's lateness, p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| f00ca69 | 1 | 1.02 | 5.25 | 25.1 | 75.8 | 127 | 365 | 147.4 | 1,075 | 105 | 6.11% | 0.75 |
| f00ca69 | 2 | 0.78 | 2.72 | 6.1 | 6.1 | 119 | 283 | 129.6 | 1,095 | 72 | 0.11% | 0.30 |
| f00ca69 | 3 | 0.83 | 3.49 | 7.0 | 10.9 | 119 | 270 | 132.4 | 1,112 | 90 | 0.18% | 0.31 |
| 3e51d8f | 1 | 0.48 | 1.60 | 5.8 | 14.2 | 120 | 180 | 148.1 | 1,076 | 84 | 0.14% | 0.30 |
| 3e51d8f | 2 | 0.46 | 1.54 | 5.4 | 8.6 | 119 | 209 | 142.7 | 1,092 | 76 | 0.12% | 0.29 |
| 3e51d8f | 3 | 0.46 | 1.50 | 4.7 | 5.6 | 118 | 145 | 139.9 | 1,103 | 78 | 0.10% | 0.28 |

**The difference between the commits is no gain of the servers.** The benchmark connects the nodes of a site directly only if `--executable` names its own binary.
The confirmations of f00ca69 therefore passed through the delay proxy, and those of 3e51d8f did not. With direct links, the earlier commit c33380eb had a p99 of 1.60 ms too.

## `polaris` against version 0.4.0

Version 0.4.0 is commit d857da6. The generator and the SDK were those of f00ca69 on both sides. None of the 9.6M checks of a run failed.

    grantd bench --executable SERVER_BINARY --workload polaris --duration 240s --json

| Commit | Run | p50 | p99 | p99.9 | Worst second's p99 | Revoke p99 | Slowest revoke | CPU per check, µs | Peak RSS, MiB | Load, s | Steal | Generator's lateness, p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| d857da6 | 1 | 0.26 | 0.87 | 3.8 | 1.8 | 116 | 295 | 88.2 | 1,037 | 89 | 0.21% | 0.34 |
| d857da6 | 2 | 0.25 | 0.77 | 3.1 | 3.8 | 116 | 252 | 86.4 | 1,018 | 85 | 0.12% | 0.30 |
| d857da6 | 3 | 0.26 | 0.80 | 3.0 | 1.6 | 116 | 475 | 87.6 | 1,004 | 79 | 0.17% | 0.32 |
| f00ca69 | 1 | 0.26 | 0.80 | 2.5 | 5.1 | 116 | 209 | 90.5 | 1,082 | 72 | 0.29% | 0.32 |
| f00ca69 | 2 | 0.26 | 0.79 | 2.5 | 1.6 | 115 | 176 | 89.1 | 1,064 | 83 | 0.23% | 0.32 |
| f00ca69 | 3 | 0.27 | 0.81 | 3.0 | 1.7 | 115 | 356 | 91.0 | 1,073 | 74 | 0.18% | 0.32 |

The medians of the p99 are equal, and the p99.9 and the revokes are no worse. CPU per check is 3% higher and the peak RSS 5%, both outside the range of version 0.4.0.

The first working version, 0368a42, was not run again. Its stored figure is one run of 120 s at the same load, with 3% steal.

## Interfaces and policy

Commit a391f71, with the full rates and 300,000 grants. None of the 800,000 checks of a run failed. Each cell lists the three runs.

    grantd bench --workload WORKLOAD --grants 300000 --connections 5000 --duration 20s --write-cost-duration 0s --json FLAGS

| Flags | Workload | p50 | p99 | p99.9 | Revoke p99 | CPU per check, µs | Steal, % |
|---|---|---|---|---|---|---|---|
| None (the SDK) | `polaris` | 0.264; 0.254; 0.256 | 0.712; 0.696; 0.704 | 2.3; 2.94; 2.75 | 114; 114; 114 | 86.1; 79; 90.6 | 0.1; 0.1; 0.1 |
| None (the SDK) | `polaris-vm` | 0.528; 0.432; 0.472 | 1.92; 1.31; 1.49 | 4.99; 4.54; 4.22 | 121; 116; 117 | 154; 129; 145 | 1.5; 0.1; 0.3 |
| `--conditions --deny-rules 1000` | `polaris-vm` | 0.544; 0.492; 0.528 | 1.94; 1.5; 1.74 | 6.46; 5.63; 5.89 | 119; 119; 122 | 155; 138; 156 | 0.3; 0.2; 0.2 |
| `--agents 3` | `polaris` | 1.09; 1.1; 1.17 | 2.53; 2.59; 2.82 | 9.98; 10.9; 9.09 | 114; 115; 115 | 72.5; 66.4; 65.5 | 0.2; 0.3; 0.5 |
| `--agents 3` | `polaris-vm` | 1.57; 1.46; 1.39 | 3.68; 3.49; 3.01 | 11.1; 13.8; 7.74 | 122; 118; 124 | 136; 129; 124 | 0.6; 0.2; 0.2 |
| `--interface grpc` | `polaris` | 0.664; 0.528; 0.536 | 5.57; 1.41; 1.55 | 11.8; 6.78; 7.36 | 115; 114; 114 | 103; 96.3; 99.1 | 6.0; 0.6; 0.7 |
| `--interface grpc` | `polaris-vm` | 1.7; 0.984; 0.88 | 11.4; 5.44; 3.84 | 46.1; 45.6; 23.3 | 127; 118; 119 | 183; 201; 188 | 18.8; 0.3; 0.1 |
| `--interface json` | `polaris` | 0.552; 0.52; 0.5 | 1.49; 1.39; 1.34 | 5.25; 4.8; 5.63 | 114; 114; 113 | 98.7; 92.1; 89.1 | 1.5; 0.3; 0.2 |
| `--interface json` | `polaris-vm` | 0.968; 0.984; 0.904 | 4.74; 4.86; 3.2 | 23.3; 33.3; 37.4 | 123; 126; 125 | 196; 199; 176 | 0.5; 0.3; 0.9 |

By the medians, `polaris-vm` has 2.1, 1.3, 3.5 and 3.4 times the p99 of `polaris` through the SDK, an agent, gRPC and JSON, and 1.7, 1.9, 1.9 and 2.1 times its CPU time.
The target of each ratio is 1.5, so **only the agent's p99 meets it**. The first pair of gRPC runs had 6% and 19% steal. The other two pairs have p99 ratios of 3.9 and 2.5.

Policy multiplies the median p99 by 1.17, where the target is 1.2. The ratios of the three pairs are 1.01, 1.15 and 1.17, and the ranges overlap.

## Faults

Commit a391f71, which reports a thawed voter as ready only [after its rejoin](../bugs/thawed-voter-is-a-third-fault.md). The size is that of the last section.
The freezes ran for 120 s with 4.8M checks, and the loss of a site for 60 s with 2.4M. Every failed check was `LATE`, no run had an outage, and none needed an operator.

| `--faults` | Workload | Failed checks | p50 | p99 | p99.9 | Revoke p99 | Slowest revoke | Steal, % |
|---|---|---|---|---|---|---|---|---|
| `rolling-freezes` | `polaris-vm` | 352; 338; 237 | 1.46; 1.49; 1.46 | 84; 84; 84 | 143; 141; 119 | 598; 639; 623 | 762; 778; 754 | 0.3; 0.2; 0.2 |
| `lose-site-and-reboot` | `polaris-vm` | 184; 217; 346 | 31; 31; 30.7 | 111; 112; 112 | 160; 176; 180 | 332; 406; 406 | 754; 664; 680 | 0.1; 0.1; 0.1 |

The freezes failed 0.005 to 0.007% of the checks. The freeze of a1 and b1 for 5 s failed 143, 148 and 58, where [earlier runs](vm-workloads-on-a-quiet-machine.md) had an outage of 7 s.
The benchmark now waits 1.5 s for those two voters to rejoin before it freezes the leader, so these runs do not show that a third fault during the rejoin is tolerated.

In the other fault, site b lost power at second 12 and a1 rebooted 5 s later. Power returned at second 41, and every node decided checks again 3 s later.

## Zones, and VMs without confirmers

Commit 3e51d8f, with the command and the size of [Interfaces and policy](#interfaces-and-policy).

| `--workload` | Failed checks | p50 | p99 | p99.9 | Revoke p99 | CPU per check, µs | Steal, % |
|---|---|---|---|---|---|---|---|
| `polaris-vm --zone-rtt 1ms` | 0; 0; 0 | 2.18; 2; 1.98 | 5.57; 3.55; 3.3 | 11.4; 8.7; 6.4 | 123; 118; 118 | 160; 145; 135 | 4.7; 0.2; 0.4 |
| `polaris --may-freeze` | 0; 0; 0 | 46.6; 46.6; 46.6 | 51.2; 51.2; 52.2 | 55.3; 56.3; 62 | 147; 147; 145 | 116; 109; 108 | 0.5; 0.4; 0.2 |
| `polaris --may-freeze --interface grpc` | 0; 0; 0 | 47.1; 46.6; 46.6 | 53.8; 52.7; 51.7 | 61.4; 63.5; 66.6 | 145; 147; 145 | 121; 114; 114 | 0.7; 0.3; 0.5 |
| `polaris --may-freeze --interface json` | 28; 0; 0 | 47.6; 47.1; 47.1 | 78.8; 54.3; 51.7 | 166; 67.6; 65 | 199; 145; 147 | 123; 121; 123 | 3.2; 0.9; 1.5 |

With 1 ms between zones, the median p99 of 3.55 ms misses the target of 3 ms. The p50 is 0.2 ms lower than in [earlier runs](vm-workloads-on-a-quiet-machine.md).
That is no gain of the servers: the delay proxy now counts its delay from a packet's arrival, which reduced its own error by about as much.

The 28 failed JSON checks were `LATE`, in a run whose generator was 3.4 ms late at p99.
