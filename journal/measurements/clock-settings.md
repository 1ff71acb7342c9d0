# `polaris` under `may-freeze` and `continuous`

Version 0.4.0 failed 99% of the reference load under `may-freeze`. The question was whether [cheap quorum rounds](../decisions/quorum-rounds.md) end that at full size, and what they cost against leases.
One build (commit 66df389, `CGO_ENABLED=0`) was both the generator and the replicas. The two settings alternated on a 32-core AMD EPYC VM that ran nothing else:

```sh
grantd bench --executable "$PWD/grantd" --workload polaris --duration 240s --json [--may-freeze]
```

Each run had 9.6M measured checks, no failed check or write, and no violation. The rows are in the order of the runs. Latencies are milliseconds, and three values are those of sites a, b and c.

| Setting | Check p50 | p99 | p99.9 | Worst one-second p99 | Revoke p99 | CPU per check, µs | Peak RSS, MiB | Steal | Lateness p99 | Loading, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `continuous` | 0.27, 0.26, 0.27 | 0.94, 0.90, 0.90 | 4.7, 3.3, 5.4 | 8.8 | 112, 95, 116 | 96.2 | 1,041 | 0.2% | 0.35 | 86 |
| `may-freeze` | 37.9, 37.9, 46.6 | 45.6, 45.6, 53.2 | 53.2, 52.2, 63.5 | 68.6 | 145, 131, 152 | 112.7 | 1,043 | 1.1% | 0.37 | 87 |
| `continuous` | 0.26, 0.26, 0.26 | 0.81, 0.78, 0.79 | 3.4, 2.1, 3.0 | 3.5 | 110, 95, 116 | 90.0 | 1,017 | 0.3% | 0.31 | 76 |
| `may-freeze` | 39.4, 39.4, 48.1 | 56.3, 56.8, 68.6 | 71.7, 72.7, 89.1 | 110.6 | 172, 160, 182 | 122.7 | 1,004 | 25.0% | 2.53 | 86 |
| `continuous` | 0.30, 0.31, 0.31 | 3.07, 3.04, 2.98 | 8.8, 6.7, 8.7 | 26.1 | 120, 111, 127 | 100.7 | 1,044 | 13.3% | 1.20 | 95 |
| `may-freeze` | 38.9, 38.9, 47.6 | 49.7, 49.7, 59.9 | 62.5, 60.4, 73.7 | 91.1 | 160, 141, 166 | 120.6 | 1,058 | 17.0% | 1.47 | 104 |

The collapse is gone for the SDK, also at 25% steal. In the first and the last pair, whose steal is similar, quorum rounds cost 16 and 20 µs a check, or 17% and 20%.
The estimate from small runs had been about 16 µs. The ratio of the medians, 1.25, includes the difference in steal.

## Other clients and rates

One 30 s run with `--may-freeze --grants 300000` followed each `may-freeze` run above. None had a violation or a failed write. Their steal was not recorded.

| Flag | Checks | Failed | Check p50 | p99 | Revoke p99 | CPU per check, µs | Peak RSS, MiB |
|---|---|---|---|---|---|---|---|
| `--interface grpc` | 1,200,725 | 0 | 37.9, 37.9, 46.6 | 44.0, 44.0, 50.2 | 145 | 95.3 | 556 |
| `--interface json` | 1,200,497 | **1,200,112** | failed | failed | 1,540 | 124.4 | 567 |
| `--check-rate 80000` | 2,401,620 | 0 | 42.5, 42.5, 52.2 | 52.7, 52.7, 62.0 | 164 | 65.3 | 618 |

Of the failed JSON checks, 929,402 were `UNREACHABLE` and 270,710 were late. That run followed the one with 25% steal, and was not repeated.
It also had a flaw: `--grants 300000` scales the clients down to 500, and each JSON client opens at most four HTTP/1.1 connections. At 40,000 checks/s and about 41 ms a check,
1,640 of those 2,000 connections are busy on average, so a slightly higher latency makes the clients' queues grow without bound.
The run therefore does not show whether the replicas can sustain JSON. Repeat it with `--connections 5000`.

## JSON with more connections

Commit de450a5, on 32 shared cores, with `--interface json --connections 5000 --grants 20000 --duration 15s`. One run each; the generator used 11.5 cores.

| Setting | Checks | Failed | Worst p99, ms | CPU per check, µs | Generator lateness p99, ms |
|---|---|---|---|---|---|
| `may-freeze` | 599,878 | 4 | 73.7 | 119 to 127 | 3.5 |
| `continuous` | 600,098 | 0 | 3.1 | 90 to 94 | 1.0 |

Without `--connections`, both settings failed over 90% of their checks, and the generator was 77 to 156 ms late. The collapse therefore came from the scaled-down clients.

## `may-freeze` against version 0.4.0

Commit de450a5 and version 0.4.0 ran alternately on a quiet 32-core machine, with the generator of de450a5: `--workload polaris --duration 240s --may-freeze`.
Each run had 9.6M checks, and none had a violation or a failed write. Latencies are those of the worst site, in milliseconds.

| Run | Version | Failed checks | p50 | p99 | p99.9 | Revoke p99 | CPU per check, µs | Peak RSS, MiB | Steal |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 99.77% | failed | failed | failed | 243.7 | 241.9 | 1,182 | 3.97% |
| 1 | de450a5 | 0 | 46.6 | 51.2 | 58.4 | 147.5 | 100.7 | 1,006 | 0.21% |
| 2 | 0.4.0 | 99.65% | failed | failed | failed | 231.4 | 244.3 | 1,155 | 1.89% |
| 2 | de450a5 | 0 | 46.6 | 51.7 | 58.4 | 147.5 | 107.2 | 1,032 | 0.15% |
| 3 | 0.4.0 | 99.47% | failed | failed | failed | 208.9 | 245.8 | 1,138 | 0.05% |
| 3 | de450a5 | 0 | 46.6 | 51.7 | 58.9 | 147.5 | 101.0 | 1,020 | 0.38% |
