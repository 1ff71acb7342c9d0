# The cost of a write

## Problem

Loading 30M grants took 20 minutes, and 3,333 grants/s doubled or tripled the one-second p99 of checks on a 2-core replica. Apply,
Pebble's flushes and compactions, and the collections that their garbage causes all compete with checks for the cores.

## Method

    taskset -c 0,1 go test ./internal/storage -run '^$' -bench Load -benchtime 3000x

It saves and applies 3M grants as a follower does, and waits for the compactions. All builds had `CGO_ENABLED=0`, as a release does, which
puts Pebble's cache and memtables on the Go heap. The machine was a 32-core AMD EPYC VM whose cores other work shared, so variants
ran side by side, and bytes and CPU time are the comparable figures.

In a profile of `BenchmarkChurn`, apply took 114 s, compactions 101 and flushes 22. Pebble was two thirds of the cost.

| Three runs each, on overloaded cores | Before | After |
|---|---|---|
| Allocated for each grant, B | 3,268, 3,272, 3,280 | 958, 939, 940 |
| CPU for each grant, µs | 39.0, 39.9, 40.4 | 30.4, 31.9, 33.7 |
| Written, GB | 4.2, 4.4, 4.2 | 2.6, 2.7, 2.8 |
| Grants/s | 17,200, 16,600, 16,200 | 22,300, 19,100, 18,200 |
| Grants/s in one run on idle cores | 40,900 | 51,300 |

## Allocations

No allocation stood out: the largest source was 9% of the bytes. Nearly all of them end with the transaction, so the state
machine keeps a workspace for keys, encoded values and audit messages, and resets it for the next one. By itself, at 1M grants, that
took 3,353 B to 1,082 and 35.7 µs to 32.5. Forty random histories gave the same results and audit hashes before and after.

About 400 B of the rest is the decoded log entry. Decoding it with strings that refer to the entry would save a third of that, but
a role or a node name would then keep its whole entry in memory. Not done.

## Compactions

Each flush spans every key prefix, so each compaction rewrote the grants, outcomes and audit records, which are only appended to,
along with the listings. One run of each:

| Variant | Load: written, GB | Load: CPU, µs | Load and 90 minutes of churn: compacted, GB | Churn: CPU, s |
|---|---|---|---|---|
| Before | 4.2 | 42.0 | 6.5 | 204 |
| Tables end at each prefix | 3.3 | 38.0 | 4.7 | 185 |
| Eight flushes for each compaction instead of four | 3.5 | 39.9 | | |
| Both (chosen) | 2.6 | 32.8 | 3.1 | 163 |

- The second change lets a read meet up to four more tables. Reopening straight after the load took 2.9 to 3.6 s against 2.6 on idle
  cores, and 5.3 to 7.2 s against 1.4 to 3.7 in the overloaded runs, whose load changed between the two. Lists were not measured.
- A base level of 64 MiB gained nothing (35.5 µs against 35.3). Nor did ending the log store's tables at each prefix (2.69 GB against 2.73).
- No bloom filters saved 5% (29.6 µs against 31.1). They stay, because an import looks up an absent key for each row.

## Pacing

A flush or a compaction took a whole core until it ended, for up to several seconds. Pebble has no rate limit, but it hands each block to
its file over an unbuffered channel, so a sleep in `Write` cuts the work into slices of one block. The rate follows that of
commits, so a bulk load is not slowed (51,300 grants/s paced, 49,500 unpaced), and a write stall ends the pacing.

A temporary benchmark applied 3,750 grants/s to 4.24M grants on two cores. Its process also answered 8,000 UDP probes a second from a third core,
with a fixed computation for each. Runs of 60 s, side by side:

| | Unpaced | 5 MB/s a core + 3 × commits | 2 MB/s a core + 2 × commits (chosen) |
|---|---|---|---|
| Periods of 100 ms above 0.7 cores, of 600, without probes | 65, 58, 55 | 33, 25, 21 | 10, 15, 11 |
| Mean cores, without probes | 0.25, 0.24, 0.24 | 0.26, 0.26, 0.25 | 0.31, 0.30, 0.30, at another time |
| Probe p99, ms | 4.15, 4.34, 4.16 | | 3.27, 3.19, 3.23 |
| Probe p99.9, ms | 8.8, 9.9, 9.9 | | 7.2, 8.7, 8.6 |
| One-second p99: ninth decile, ms | 5.9, 7.0, 6.2 | | 4.5, 3.7, 3.9 |
| One-second p99: worst, ms | 11, 13, 19 | | 7, 18, 23 |

Pacing thus removes a quarter of the p99, and may cost 0.06 cores in wake-ups. A graceful stop can wait a few seconds for a paced flush.

The pacer was later removed, because a real replica gained nothing from it ([cpu-per-check.md](cpu-per-check.md)).
That was wrong at full size, and [another pacer](../decisions/background-work.md#pacing) replaces it.

## Still open

- The median second's p99 stayed at 2.8 to 3.0 ms. I suspect apply, whose 75 writes took about 2 ms without a break; an entry of a bulk load takes 15.
  I tried `runtime.Gosched` and `sched_yield` after every 16 writes, but other work overloaded the cores in all three attempts, so neither is in.
- Apply is one goroutine, and bounds a load on any number of cores. Sorting the changes and inserting them into the memtable are 47% of it,
  and could overlap the next batch. That needs reads through two uncommitted transactions.
