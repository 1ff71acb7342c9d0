# First figures for `polaris-vm` and `global`

These are single runs of a development build between 0.4.0 and 0.5.0, with `--voters 5 --confirmer-count 0`, so every check takes a quorum round.
The replicas, the delay proxy and the generator shared four cores of a busy VM, at 1 to 6% steal. **The runs show the latency that the
round trips impose, and nothing about capacity.** At these rates the CPU per check, 1.2 ms or more, is the replicas' idle usage.
No run had a violation. Latencies are milliseconds.

| Run | Seconds | Failed checks | p50 at a, b, c | p99 at a, b, c, without the deadline | Longest revoke |
|---|---|---|---|---|---|
| `polaris-vm --scale 0.03` | 24 | 0 of 29,423 | 37, 37, 47 | 47, 46, 54 | 141 |
| `global --scale 0.001 --check-replicas 1` | 24 | 1 of 18,235 | 92, 92, 176 | 101, 102, 182 | 475 |
| With `mass-endings` | 24 | 4 of 18,379 | 92, 93, 176 | 102, 104, 184 | 467 |
| With `freeze-two-of-site` | 24 | 0.2% | 94, 93, 176 | 119, 105, 188 | 582 |
| With `lose-site` | 24 | 2.9% | 92, 176, 176 | 172, 352, 199 | 590 |
| With `rolling-freezes` | 110 | 10.9% | 98, 99, 205 | 266, 227, 356 | 1,982 |

Every failed check was an answer after 200 ms. Site c needs 170 ms to a majority, so little extra delay fails its checks.
The last run overlapped a compilation, had a lateness p99 of 7 ms, and ended too early for the freeze of 30 s.
The build of these runs still declared `max_unconfirmed_outage`, which affects only the recovery from three reboots.

Without that declaration, `polaris-vm --scale 0.003 --duration 20s --faults lose-site-and-reboot --fault-site a` had an outage of 10.2 s at every site,
from the reboot until 2 s after site a had returned. The cluster recovered only after its disks were confirmed.

`global --scale 0.003` with all six check replicas saturated the four cores, and 99% of its checks were late.

On five `continuous` replicas that shared three cores, `global`'s writes at 1,200/s cost up to 234 µs and 90 allocations each on a replica.
