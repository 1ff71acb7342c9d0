# Pacing bulk writes, and shedding grants

## Problem

The leader limited batches to 10,000 writes/s while others wrote, and to a window of unreleased writes. A replica that could not keep up lost its lease. Releases then stopped waiting
for it, so the load ran faster, and that replica stayed without a lease until the load ended. Single writes had no common limit at all.

## The pacer

The window now covers what the slowest replica has not applied. Like a delay-based congestion control, it grows until the load adds 175 ms to the time from an append to that apply, or 50 ms while others write.

| Question | Options | Choice |
|---|---|---|
| What is the delay without a queue? | A windowed minimum would creep upward during a long load. The round trips would omit slow syncs. | The average over entries that had at most one turn of writes before them. |
| When is a lagging replica hopeless? | Its distance in entries can grow while it catches up, because entries differ in size. | The pacer waits for 10 s, ignores it for 10 s, and repeats. It ignores one that is silent for 0.5 s, or applies nothing for 2 s. |
| What keeps a long queue from timing out? | A refused batch is sent and decoded again several times a second. | A batch's timeout restarts while its caller's earlier batches advance, and the SDK hedges a batch ten times later. |

Those options were rejected by reasoning. In the simulator, a voter that applies 5,000 grants/s gets 24,000 in 6.0 s with an allowance of 125 ms, and in 5.4 s with 150 or 175.

### On separate machines

Five 2-core replicas under `may-freeze` served 40,000 checks/s and 400 writes/s over 60 connections for 60 s, beside an import of 500,000 rows. The versions alternated.
Each cell lists the runs, with the worst site's latency in ms. One run without an import had a check p99 of 28 ms and a revoke p99 of 195.

| Version | Late checks | Lowest lease share, % | Check p99 | Revoke p99 | Import, s |
|---|---|---|---|---|---|
| eba8a79 | 19, 602 | 99.85, 83.51 | 30, 126 | 430, 496 | 81, 81 |
| Early commits and 24 ms between entries, at the fixed rate | 1,236, 3,698 | 96.67, 98.32 | 135, 119 | 414, 455 | 84, 78 |
| **Also the pacer** | 0, 0, 0 | 99.94, 99.90, 99.91 | 27, 28, 23 | 260, 283, 225 | 90, 87, 86 |
| Also the shedding below, and the check process | 0 | 99.87 | 23 | 244 | 92 |

### A lone load

The pacer neither gains nor costs there. Loading 1.5M grants into five replicas that share an 8-core machine took 54, 76 and 89 s on three such machines, with an allowance of 125 ms.
At the fixed rate it took 56, 67 and 95 s, and aa159ba took 39, 44 and 58 s. The difference to that release is thus not in the pacing.

## Shedding

`TestSaturatedClusterShedsGrantsAndKeepsRevoking` offers 16,000 single grants of eight callers at three times the rate of apply.

| Version | Longest revoke | Granted | Other grants |
|---|---|---|---|
| Only the pacer | 4.91 s | 9,106, most of them after the flood | `OUTCOME_UNKNOWN` after 5 s |
| Single grants may have as much unreleased as was released in the last 0.4 s | 1.27 s | 6,883 | `OVERLOADED` at once |
| **Beyond that they may not use the pacer's window either** | 0.75 s | 6,279 | The same |

A grant is refused only once the queue has not been empty for a second. A limit on its size alone would also refuse the burst that follows each failover.

A reduced `storm-outage` ran twice with the generator and all five replicas on one 8-core machine: 500,000 grants, 48 s, 3,000 checks/s and 2,200 writes/s on average. After the failover no check failed,
and the longest revoke took 246 ms, or 672 ms under `may-freeze` on a slower machine. There, 12,131 checks were late before the fault, and a revoke took 2.3 s. Five replicas probably exceeded that machine,
which I did not confirm. Shedding bounds the log's queue, and reserves no processor for checks.
