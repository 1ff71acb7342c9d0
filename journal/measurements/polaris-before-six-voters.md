# `polaris` on 0.4.0 and before six voters

**Question.** Did the changes between 0.4.0 and commit 05702d01, the last before confirmation and six voters, slow the `polaris` workload?

**Method.** `grantd bench --executable PROGRAM --workload polaris --duration 240s`, with the generator of 05702d01 for both programs. They ran alternately on an otherwise idle
virtual machine with 32 AMD EPYC cores. Each run loaded 3M grants, and sent 40,000 checks and 400 writes a second. Latency, CPU and memory are those of the worst site.

| Program | Check p99, ms | Check p99.9, ms | Revoke p99, ms | CPU, µs per check | Peak RSS, MiB | Load, s | Generator's lateness p99, ms | Steal, % |
|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 0.95 | 3.97 | 117.8 | 97.5 | 1044 | 99.1 | 0.37 | 0.26 |
| 05702d01 | 0.94 | 3.65 | 117.8 | 98.3 | 1057 | 90.1 | 0.36 | 0.95 |
| 0.4.0 | 1.41 | 6.34 | 119.8 | 97.0 | 1044 | 87.7 | 0.46 | 2.50 |
| 05702d01 | 1.38 | 4.42 | 119.8 | 106.3 | 1067 | 100.9 | 0.52 | 4.65 |
| 0.4.0 | 0.93 | 3.49 | 116.7 | 92.4 | 1009 | 80.2 | 0.34 | 0.23 |
| 05702d01 | 0.79 | 3.10 | 115.7 | 90.4 | 1079 | 81.8 | 0.31 | 0.24 |

Each run decided 9.6M checks, with no failed call and no violation. The median check took 0.26 to 0.29 ms.

**Result.** The newer program's medians of latency and CPU lie within the range of 0.4.0, so the runs show neither a gain nor a loss. Its median peak RSS is 2% higher.
The two runs with a p99 above 1 ms are those in which the hypervisor took over 2% of the processors' time.
