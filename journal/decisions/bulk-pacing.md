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

## Leases and racing checks in a load

Longer loads on separate machines still [cost leases and checks](../measurements/real-machines.md#a-bulk-load-beside-the-checks), and their rate fell to 500 grants/s. An execution trace showed why such a machine is
hard to pace. Checks, the tunnel and steal left it half a core. Apply was runnable for 55% of the time and got 12% of a core, so one turn of 250 writes took 50 to 130 ms.

Each row below is one run on five 2-core replicas under `may-freeze`, with 40,000 checks/s and 400 writes/s. The load ran for 45 s beside them, and then alone for at least 15 s. Each row includes the changes
above it that were kept. The rate includes 335 other grants a second. Without a load, the revoke p99 was about 180 ms.

| Change | Late checks | Replicas that lost a lease | Grants/s | Revoke p99, ms | Kept |
|---|---|---|---|---|---|
| None, for 60 s | 4,034 | 3 | 2,180 | 434 | |
| [Brief lag and the new back-off](lease-backoff.md) | 8 | 0 | 2,470 | 401 | Yes |
| A turn takes no more than the window has left, down to a window of 100. A rate limit spreads the window over the round trip. | 38 | 0 | 3,450 | 541 | The first |
| Voters report only what every holder has applied | 0 | 0 | 2,850 | 397 | Yes |
| A largest window of 12,000 instead of 6,000; two runs | 0, 1 | 0, 1 | 3,030, 2,860 | 393, 664 | No |
| Without the rate limit, still with that window | 0 | 0 | 2,810 | 410 | Yes |
| One stall barely moves the base delay | 0 | 0 | 1,540 | 311 | Yes |
| A voter announces an apply within 24 ms | 0 | 0 | 2,170 | 332 | Yes |

- **Reports.** A racing check waits from its replica's report until the slowest holder's. Reports are timed by the round trips, which fails when an apply takes 10 ms at one replica and 300 at another.
  While batches queue, the leader therefore tells the voters to report an index only once every holder has applied it. The wait is then at most one round trip, whatever the apply takes. Each write pays one more hop, so this is off at other times.
- **The base delay crept upward.** A stall shrinks the window, and the small entries that follow counted as samples without a queue, each with a weight of 5%. The target then stayed high for the rest of the load.
  That is my explanation of the run with 664 ms, and of some of the higher rates above: they were bought with a longer queue. The weight is now 0.3%, and any faster entry lowers the estimate.
- **The rate limit was a wrong guess,** at least in that form. What it had done unnoticed was to split a lone load into several entries. Without it one entry took the whole window, and the slowest replica then idled for a round trip.
  An entry now takes at most a third of the window. In the simulator, the voter that applies 5,000 grants/s gets 24,000 in 4.99 s instead of 6.34 to 6.41, over six seeds.
- **The fall to 500 grants/s fits the callers' timeout.** Twelve batches of 1,000 wait for 10 s at 1,200 grants/s. They then timed out, and each was sent and applied again. The SDK's timeout now grows with its queued batches, and the generator's is a minute.
- **Checkpoints.** At 2,000 writes/s the changes reach 8 MiB in about half a minute, and writing a checkpoint of 3M grants takes 13 s. A replacement now waits for eight times that, unless the changes reach four times their limit. I did not measure that alone.

## The time of a lone load

Loading 3M grants on the 32-core VM, with two cores for each replica. Runs in one row followed each other. Steal is the sum over the replicas' ten cores.

| Variant, s (steal, s) | aa159ba, s (steal, s) |
|---|---|
| Better compression of the audit records: 99.2 (43) | 82.1 (22) |
| **Fastest compression while they have a backlog:** 81.9 (1); better compression: 86.4 (4) | 76.7 (4) |
| Fastest compression and a largest window of 12,000: 76.8 (2) | 71.5 (1) |
| Fastest compression: 79.5 (2); with that window: 80.8 (15) | |

The load is still 7% slower than the first release's. The larger window has no established gain, and was not kept. The faster compression gained 5% in its one pair, which is about its share of a profile.
In that profile the two cores were 15% idle. Apply took 31%, flushes and compactions with their writes 27%, and sealing the audit archive, which the first release lacks, 12%.

On another VM of that size, one load took 133 s, and one on 8 cores did not end within 420 s. Neither was reproduced. One defect fits the first: the window grew only while half of it was in use, and an entry takes a third.
If every replica applied each entry before the next, the window stayed at 1,500, or 21,000 writes/s. It now grows while a quarter is in use. With round trips of 2 ms that made no difference, though: 600,000 grants took 14.2 s against 14.7.

These changes may also have a price in `noisy`. In one run, other callers' revoke p99 beside bulk writes was 344 to 516 ms, against 236 to 299 before. The additional hop of a report explains only a part of that.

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
