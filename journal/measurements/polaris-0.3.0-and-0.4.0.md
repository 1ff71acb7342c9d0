# `polaris` on versions 0.3.0 and 0.4.0

The question was whether 0.4.0 is slower than 0.3.0 at full size. The two alternated on an otherwise idle 32-core AMD EPYC VM,
built with `CGO_ENABLED=0`, and both were driven by the generator of 0.4.0:

```sh
grantd bench --executable REPLICA_BINARY --workload polaris --duration 240s --json
```

Each run had 9.6M measured checks, no failed check or write, and no violation. Latencies are milliseconds, and are those of the worst site unless three are given.

| Version | Check p50 | p99 at a, b, c | p99.9 at a, b, c | Worst one-second p99 | Revoke p99 | CPU per check, µs | Peak RSS, MiB | Steal | Lateness p99 | Loading, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 0.268 | 0.88, 0.84, 0.85 | 3.9, 2.8, 4.5 | 3.7 | 115.7 | 88.2 | 1,050 | 1.3% | 0.34 | 82 |
| 0.4.0 | 0.276 | 1.62, 1.58, 1.38 | 6.7, 6.3, 7.5 | 31.0 | 123.9 | 90.7 | 1,050 | 1.6% | 0.36 | 87 |
| 0.3.0 | 0.288 | 1.62, 1.47, 1.52 | 10.6, 8.8, 12.0 | 25.1 | 120.8 | 94.9 | 1,061 | 4.4% | 0.53 | 92 |
| 0.4.0 | 0.272 | 0.99, 0.93, 0.94 | 4.0, 2.9, 4.4 | 4.4 | 118.8 | 93.4 | 1,044 | 0.6% | 0.32 | 94 |
| 0.3.0 | 0.268 | 1.12, 1.07, 1.06 | 4.1, 3.1, 4.4 | 7.9 | 117.8 | 93.5 | 1,063 | 1.7% | 0.36 | 102 |
| 0.4.0 | 0.268 | 0.84, 0.82, 0.82 | 3.4, 2.1, 3.9 | 6.7 | 117.8 | 91.1 | 1,045 | 1.2% | 0.32 | 80 |
| **Median of 0.3.0** | 0.268 | 1.12 | 4.5 | 7.9 | 117.8 | 93.5 | 1,061 | 1.7% | 0.36 | 92 |
| **Median of 0.4.0** | 0.272 | 0.99 | 4.4 | 6.7 | 118.8 | 91.1 | 1,045 | 1.2% | 0.32 | 87 |

The versions do not differ by more than the runs of one version do. The p99 varies by a factor of two between runs, so three runs cannot show
a smaller change in it. The generator kept 5.5 to 5.8 cores busy, which is about 140 µs per check.
