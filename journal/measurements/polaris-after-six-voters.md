# `polaris` at 05702d01 and 7b3e5770

The question was whether the changes between these two development builds of 0.5.0 slowed `polaris` at full size. They alternated on an
otherwise idle 32-core AMD EPYC VM, built with `CGO_ENABLED=0`, and both were driven by the generator of 7b3e5770:

```sh
grantd bench --executable REPLICA_BINARY --workload polaris --duration 240s --json
```

Each run had 9.6M measured checks, no failed check or write, and no violation. Latencies are milliseconds. A single value is that of the worst site.

| Build | Check p50 | p99 at a, b, c | p99.9 at a, b, c | Revoke p99 | CPU per check, µs | Peak RSS, MiB | Steal | Lateness p99 | Loading, s |
|---|---|---|---|---|---|---|---|---|---|
| 05702d01 | 0.276 | 0.94, 0.90, 0.90 | 3.8, 2.5, 4.4 | 117.8 | 97.8 | 1,057 | 0.2% | 0.36 | 104 |
| 7b3e5770 | 0.272 | 0.84, 0.82, 0.82 | 3.4, 1.9, 3.3 | 117.8 | 98.9 | 1,277 | 0.3% | 0.33 | 82 |
| 05702d01 | 0.268 | 0.82, 0.79, 0.81 | 3.1, 2.0, 3.2 | 116.7 | 91.9 | 1,059 | 0.2% | 0.32 | 85 |
| 7b3e5770 | 0.272 | 0.84, 0.83, 0.83 | 3.5, 2.1, 3.8 | 115.7 | 96.5 | 1,258 | 0.3% | 0.33 | 74 |
| 05702d01 | 0.288 | 1.02, 0.98, 0.98 | 3.8, 2.6, 3.6 | 117.8 | 97.9 | 1,063 | 1.2% | 0.39 | 84 |
| 7b3e5770 | 0.264 | 0.82, 0.81, 0.80 | 3.1, 2.0, 3.0 | 115.7 | 95.2 | 1,275 | 0.3% | 0.32 | 74 |
| **Median of 05702d01** | 0.276 | 0.94 | 3.8 | 117.8 | 97.8 | 1,059 | 0.2% | 0.36 | 85 |
| **Median of 7b3e5770** | 0.272 | 0.84 | 3.4 | 115.7 | 96.5 | 1,275 | 0.3% | 0.33 | 74 |

The check latency and the CPU time of 7b3e5770 are inside the range of the earlier build. Two figures are outside it: loading takes 13% less time,
and the peak RSS is 20% higher. The likely cause of the second is that Pebble's cache was sized by the raised `GOMAXPROCS`. A later commit corrects that, and was not measured here.
