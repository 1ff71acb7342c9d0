# Short runs of `polaris-vm` and of 20,000 writes/s

These runs measure 1fffbb30, a development build between 0.4.0 and 0.5.0. **At 15 s and 300,000 grants, they locate gaps and decide no target.**
They ran on a 32-core AMD EPYC VM that ran nothing else, on a host with other tenants. Binaries were built with `CGO_ENABLED=0`.
The two sides of each comparison alternated three times, each run on a new cluster. No run reported a violation.

Latencies are milliseconds. CPU is the replicas' total in µs per check, so it includes the writes and the sixth voter of `polaris-vm`.
Lateness is the generator's p99. Load is the time to load the grants, in seconds.

## `polaris-vm` against `polaris`

```sh
grantd bench --workload polaris-vm --grants 300000 --duration 15s --connections 5000 --check-rate 40000 --write-cost-duration 0s --json
```

Both workloads used the same binary. The other rows add `--agents 3`, `--interface grpc`, `--interface json` or `--zone-rtt 1ms`.
These are the medians of three runs, with the p99 of the worst site. The target of both ratios is 1.5.

| Interface | p99, `polaris` | p99, `polaris-vm` | Ratio | CPU, `polaris` | CPU, `polaris-vm` | Ratio |
|---|---|---|---|---|---|---|
| SDK | 0.95 | 2.98 | 3.1 | 88 | 165 | 1.9 |
| Agent | 7.87 | 5.70 | 0.7 | 66 | 125 | 1.9 |
| gRPC | 2.02 | 6.53 | 3.2 | 103 | 196 | 1.9 |
| JSON | 2.98 | 22.0 | 7.4 | 97 | 194 | 2.0 |

The agent's p99 ratio is unreliable, because its `polaris` runs had 5 to 20% steal. The agents themselves used a further 87 to 98 µs per check.
With 1 ms between zones, the median p99 was 6.91 against a target of 3. That figure includes the overhead of the delay proxy, which was not measured.

| Workload | Interface | p50 at a, b, c | p99 at a, b, c | p99.9 | CPU | Revoke p99 | Failed checks | Steal, % | Lateness | Load |
|---|---|---|---|---|---|---|---|---|---|---|
| `polaris` | SDK | 0.38, 0.38, 0.38 | 3.14, 3.07, 3.17 | 8.7 | 102 | 131 | 0 | 24.6 | 1.34 | 11.5 |
| | | 0.27, 0.27, 0.27 | 0.86, 0.78, 0.76 | 3.9 | 86 | 115 | 0 | 0.3 | 0.31 | 9.0 |
| | | 0.28, 0.28, 0.28 | 0.95, 0.88, 0.89 | 3.8 | 88 | 117 | 0 | 0.7 | 0.34 | 7.3 |
| | Agent | 1.78, 1.78, 1.65 | 12.0, 12.5, 11.3 | 22.5 | 66 | 124 | 0 | 7.5 | 3.23 | 8.7 |
| | | 2.03, 2.03, 1.92 | 7.87, 7.55, 7.30 | 13.4 | 65 | 128 | 0 | 20.3 | 1.68 | 8.9 |
| | | 1.34, 1.34, 1.26 | 4.00, 3.81, 3.49 | 8.3 | 69 | 116 | 0 | 5.0 | 0.74 | 8.9 |
| | gRPC | 0.58, 0.59, 0.59 | 2.21, 2.34, 2.50 | 8.0 | 104 | 116 | 0 | 6.5 | 0.71 | 8.8 |
| | | 0.54, 0.53, 0.54 | 1.62, 1.57, 1.57 | 7.2 | 98 | 114 | 0 | 1.7 | 0.44 | 8.9 |
| | | 0.56, 0.56, 0.57 | 1.97, 1.97, 2.02 | 7.2 | 103 | 115 | 0 | 2.2 | 0.52 | 8.5 |
| | JSON | 0.58, 0.58, 0.60 | 3.17, 3.23, 3.97 | 16.3 | 96 | 116 | 0 | 8.9 | 1.01 | 8.7 |
| | | 0.57, 0.56, 0.57 | 1.57, 1.55, 1.84 | 7.4 | 97 | 125 | 0 | 2.1 | 0.51 | 8.3 |
| | | 0.63, 0.63, 0.64 | 2.43, 2.43, 2.98 | 17.9 | 105 | 115 | 0 | 5.3 | 0.78 | 9.0 |
| `polaris-vm` | SDK | 0.56, 0.58, 0.56 | 2.21, 3.33, 2.34 | 7.6 | 164 | 121 | 0 | 1.2 | 0.34 | 9.9 |
| | | 0.59, 0.60, 0.58 | 2.14, 2.40, 2.14 | 7.0 | 167 | 124 | 0 | 0.8 | 0.32 | 8.8 |
| | | 0.56, 0.58, 0.57 | 2.21, 2.43, 2.98 | 9.1 | 165 | 121 | 0 | 0.4 | 0.31 | 8.0 |
| | Agent | 2.00, 1.90, 1.90 | 6.40, 6.66, 6.46 | 12.5 | 125 | 122 | 0 | 5.3 | 1.00 | 9.2 |
| | | 1.66, 1.60, 1.60 | 5.50, 5.31, 5.70 | 11.6 | 125 | 119 | 0 | 3.8 | 0.78 | 7.9 |
| | | 1.57, 1.52, 1.50 | 3.49, 3.87, 3.39 | 7.9 | 127 | 117 | 0 | 0.9 | 0.64 | 8.9 |
| | gRPC | 1.02, 1.07, 1.02 | 4.10, 4.93, 4.61 | 37.4 | 195 | 118 | 0 | 2.4 | 0.50 | 9.2 |
| | | 1.18, 1.23, 1.17 | 5.57, 6.53, 6.27 | 32.8 | 196 | 128 | 0 | 8.0 | 0.78 | 8.8 |
| | | 1.22, 1.28, 1.22 | 6.02, 7.17, 6.46 | 34.8 | 196 | 125 | 0 | 6.8 | 0.80 | 8.7 |
| | JSON | 1.12, 1.17, 1.12 | 6.85, 58.4, 9.98 | Infinite | 194 | 137 | 393 | 4.5 | 0.83 | 8.4 |
| | | 1.02, 1.07, 1.02 | 11.5, 9.34, 4.06 | 39.9 | 194 | 131 | 0 | 1.7 | 0.55 | 7.9 |
| | | 1.06, 1.07, 1.04 | 22.0, 8.58, 5.89 | 67.6 | 196 | 129 | 1 | 1.7 | 0.57 | 9.5 |
| | SDK, 1 ms between zones | 2.50, 2.50, 2.50 | 6.34, 5.95, 6.14 | 10.5 | 120 | 119 | 0 | 0.2 | 0.29 | 8.1 |
| | | 2.72, 2.72, 2.72 | 7.49, 7.23, 7.49 | 12.0 | 129 | 121 | 0 | 0.5 | 0.33 | 9.5 |
| | | 2.62, 2.62, 2.62 | 6.85, 6.85, 6.91 | 11.0 | 128 | 120 | 0 | 0.2 | 0.31 | 8.0 |

Every failed check was `LATE`. No write failed.

## 20,000 writes/s beside 40,000 checks/s

```sh
grantd bench --shards 4 --connections 500 --grants 300000 --duration 15s --write-rate 20000 --json
```

Each commit ran its own replicas and its own generator. A run offers about 300,000 writes and 600,000 checks.

| Commit | Writes/s | Failed writes | Failed checks | Check p50 at a, b, c | Check p99 at a, b, c | Revoke p99 | CPU | Steal, % | Lateness | Load |
|---|---|---|---|---|---|---|---|---|---|---|
| 05702d01 | 265 | 296,624 | 242,256 | 81.9, 73.7, 42.5 | Infinite | Infinite | 186 | 0.9 | 1,310 | 8.9 |
| | 51 | 299,325 | 133,745 | 6.66, 16.9, 5.06 | Infinite | Infinite | 193 | 0.8 | 827 | 8.9 |
| | 242 | 296,848 | 179,512 | 16.4, 19.5, 6.98 | Infinite | Infinite | 195 | 0.9 | 696 | 9.9 |
| 1fffbb30 | 17,500 | 36,936 | 61 | 0.38, 0.45, 0.37 | 3.46, 4.80, 3.23 | 819 | 227 | 2.7 | 1.65 | 7.7 |
| | 15,200 | 72,971 | 45 | 0.49, 0.62, 0.46 | 4.42, 6.34, 4.54 | 582 | 227 | 4.2 | 2.56 | 8.2 |
| | 17,700 | 35,499 | 39 | 0.40, 0.48, 0.36 | 4.29, 6.21, 3.26 | 680 | 227 | 0.7 | 1.82 | 7.9 |

At 05702d01 the generator was saturated too, with over 18 of its 20 cores busy, so those rows do not measure that commit's capacity.
Those three runs also reached an external timeout of 80 s. They printed their results, but their verification may be incomplete.

At 1fffbb30 the replicas used 9.1 of their 10 cores, and the generator 16 of its 20.
Of the failed writes, 4,993, 6,847 and 3,601 were `OUTCOME_UNKNOWN`. The counts of the other reasons were not recorded. Every failed check was `LATE`.
