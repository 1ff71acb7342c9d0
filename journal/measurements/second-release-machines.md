# The second release on separate machines

These runs are from the development of commit eba8a79. Each cell is the median over the runs, with their range. Latencies are in milliseconds, at the worst site.
Commit 2429e86 has the reports in `benchmarks/results`. [docs/performance.md](../../docs/performance.md) has the current figures.

`polaris` with one machine for each replica and one load machine for each site: `f2c7ec4` on 8 × AMD EPYC.
The network and the hosts set most of the latency, so compare with the no-op server, not with one machine.
The replicas have two cores each, which also run a user-space network tunnel. They do not sustain 40,000 unary gRPC or JSON checks/s.

| System | Runs | Connections | Checks/s in time | Check p50 | p99 | Failed checks | Revoke p99 | Steal |
|---|---|---|---|---|---|---|---|---|
| grantd | 3 × 15 s, 100k grants | 60 | 40k (40k to 40.1k) | 6.85 (4.35 to 7.42) | 21.5 (21 to 22) | 0 | 217 (195 to 223) | 32.5% (16.9% to 43.5%) |
| grantd, unary gRPC | 3 × 15 s, 100k grants | 60 | 38k (38k to 38.5k) | 13.1 (12.3 to 13.1) | failed | 29k (23.6k to 29.1k) | 291 (279 to 307) | 21.3% (20.8% to 40.4%) |
| grantd, JSON | 3 × 15 s, 100k grants | 600 | 29.7k (24.1k to 33.4k) | 53.2 (49.2 to failed) | failed | 152k (99.1k to 240k) | 356 (307 to 446) | 19.8% (16.9% to 25.9%) |
| No-op server | 3 × 15 s, 100k grants | 60 | 40k (40k to 40.1k) | 4.86 (3.23 to 8.58) | 14 (10.4 to 28.9) | 0 | - | 25.8% (17.9% to 59.5%) |
| No-op server, unary gRPC | 3 × 15 s, 100k grants | 60 | 40k | 7.49 (6.27 to 8.45) | 46.6 (44.5 to 54.8) | 0 | - | 28.2% (24.2% to 29.2%) |
| No-op server, JSON | 3 × 15 s, 100k grants | 600 | 39.9k (39.9k to 40k) | 5.89 (4.86 to 7.36) | 53.8 (37.4 to 81.9) | 33 (0 to 631) | - | 22.3% (19.0% to 23.5%) |

Under `may-freeze`, with 8-core load machines that run one SDK client, several, or one [forwarding agent](../../docs/agent.md) (`grantd bench --agents 1`):

| Caller | Runs | Checks/s in time | Check p50 | p99 | Failed checks |
|---|---|---|---|---|---|
| Agent, unary gRPC | 4 × 12 s, 30k grants | 40k (40k to 40.1k) | 5.02 (4.29 to 5.5) | 17 (11 to 20) | 0 |
| Agent, JSON | 4 × 12 s, 30k grants | 40k (40k to 40.1k) | 5.73 (5.18 to 6.21) | 16.1 (13.7 to 26.9) | 0 |
| SDK | 3 × 12 s, 30k grants | 40k (39.9k to 40.1k) | 3.04 (2.75 to 3.14) | 7.04 (6.02 to 8.83) | 0 |
| SDK, several | 4 × 12 s, 30k grants | 40k (39.9k to 40.1k) | 4.35 (3.84 to 5.76) | 24.8 (19.5 to 38.4) | 0 |

[Local answers](../../docs/local-answers.md) on 8-core machines, through one agent (`--agents 1 --agent-scope '**'`) or with `localcheck` (`--interface in-process`).
There is also a run with [1,000 agents](agent-scaling.md).

| Caller | Runs | Checks/s in time | Check p50 | p99 | Failed checks | Revoke p99 |
|---|---|---|---|---|---|---|
| Agent, unary gRPC | 3 × 12 s, 30k grants | 40.1k (39.9k to 40.1k) | 1.12 (0.94 to 1.31) | 15.9 (9.34 to 18.9) | 0 | 180 (170 to 190) |
| Agent, JSON | 1 × 10 s, 30k grants | 40k | 0.58 | 2.66 | 0 | 201 |
| localcheck | 2 × 10 s, 30k grants | 40k (40k to 40.1k) | 0.044 (0.043 to 0.045) | 0.85 (0.78 to 0.91) | 0 | 188 (174 to 203) |
| No-op server, SDK | 2 × 10 s, 30k grants | 40k | 3.12 (2.98 to 3.26) | 9.15 (8.58 to 9.73) | 0 | - |
| No-op server, unary gRPC | 3 × 12 s, 30k grants | 40k (39.9k to 40k) | 3.74 (3.55 to 4.1) | 13.3 (11.4 to 13.4) | 0 | - |
