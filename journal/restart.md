# Restart time

## Problem

A replica must serve again 10 s after a process restart and 30 s after a restore, on two cores, with 3M live grants and a full
retry window. It has to rebuild the check index from Pebble first. That took 5 to 10 s, which left nothing for the log replay,
the first lease round and a loaded machine.

## Method

`BenchmarkChurn` ([churn.md](churn.md)) wrote a data directory, which was copied while the process was stopped, as a crash would
leave it. It holds 4.48M grants, two thirds of them live. Its compactions were then allowed to finish.

    go test ./internal/storage -run '^$' -bench Churn -benchtime 19x -timeout 0 -churn-directory /tmp/churn
    taskset -c 0,1 go test ./internal/storage -run '^$' -bench Restart -benchtime 1x -churn-directory /tmp/churn

These commands close the directory cleanly. Kill the first to leave a log to replay. The files were in the page cache, and the build had
`CGO_ENABLED=0`, as a release does. The machine was a 32-core AMD EPYC VM on which other work shared the two cores, so CPU time is
the steadier figure. The benchmarks time the disk only: no process start, peers or checks.

## Where the time went

A profile at 4.05M grants had 7.7 s of CPU in `state.Open`, all on one goroutine:

| Part | s |
|---|---|
| Pebble's scan, with reading and decompressing blocks | 1.6 |
| Decoding | 0.7 |
| Splitting buckets as the index's tables grow | 1.2 |
| Hashing and prefetching | 0.9 |
| First touch of the arena's pages | about 0.7 |
| The map of expiry periods | 0.4 |
| Other inserts into the index | 2.2 |

Opening the log and verifying its hash chain took 0.25 s.

## Changes

**Tables of the final size.** Linear hashing never pauses, which is right for a serving replica, but a split reads the hash of
every entry in its bucket, each a cache miss. Open did not know the number of grants, and counting them costs another scan.
So each apply writes the sizes of the two large tables into the progress record, which it writes anyway. They are a hint: absent
or wrong, they cost time or memory and change no result. An image carries them too.

**Scan and build in parallel.** The caller's goroutine scans and decodes, and a second one adds the batches to the index in the same
order. The store is still read only by the caller, so the simulator's injected faults and its replay are unaffected. I had feared
that this would cost the package its determinism. One bounded queue in order, joined before `Open` returns, does not.

Four alternating runs, pinned to two cores, at a load average of 44 to 64:

| Variant | Open, s | Median | CPU with the replay, s |
|---|---|---|---|
| Before | 7.0, 6.5, 6.4, 5.7 | 6.4 | 8.1, 7.4, 7.4, 6.6 |
| Sized tables alone (a queue of one batch) | 5.6, 4.3, 5.2, 6.1 | 5.4 | 6.4, 5.3, 6.3, 6.4 |
| Second goroutine alone | 5.6, 4.9, 6.4, 4.9 | 5.3 | 8.1, 6.8, 8.8, 7.7 |
| Both (chosen) | 3.3, 3.7, 4.4, 3.8 | 3.8 | 6.1, 6.5, 6.5, 6.0 |

The replay adds 0.5 to 0.8 s in every variant. It is bounded by the flush of the state after each 8 MiB of log, so it needed no change.
A restart therefore has its state after 3.9 to 5.0 s. The 6 s of CPU would take 3 s if they divided evenly between two cores.

The worse runs:

- At a load average of 70 to 170, Open took 7.7 to 13.2 s before and 5.0 to 9.6 s after (six runs each, three of them limited by `GOMAXPROCS=2` instead of pinned). The second goroutine alone
  took 6.1 to 17.3 s and was slower than before in three of them: it needs a second core that is free.
- With 785 MiB of compaction pending, as after a bulk load, Pebble takes one core from the start. One run each, at a load average
  near 80: 18.4 s before and 11.7 s after. That misses the target.

Not built: faulting the arena's pages in on another thread moves at most 0.7 s to a core that the scan now uses. The scan fills the
block cache, but nothing is in it to evict at a start, and its size is fixed.

## All cores

On separate machines a restart took 71 to 81 s at 30M grants on 8 cores, and 8 to 20 s at 3M on two slow ones. The two goroutines
above were the limit: here 4.24M grants took 5.4 s on 8 cores and about 5 s on two. The 30M directory below came from `BenchmarkChurn`
with ten times the grants and subjects. Other work shared the cores during most runs.

**Roofline.** At 30M grants, a load now takes about 51 s of CPU: 12 in Pebble's scan, 3 in decoding, 10 to 15 in filling blocks
(mostly the first touch of 4 GiB), and 20 in the three tables. On 8 cores that is 6.4 s. A table has one writer, and the slowest takes
8 s, or 270 ns for each grant. Much of it is the prefetch instruction itself, which I attribute to nested page walks in the VM.
With 0.8 s for the log, this design's bound is 9 s. On two cores the bound is half the CPU time.

| Step | 4.24M, 2 cores, s | 4.24M, 8 cores, s | 30M, 8 cores, s |
|---|---|---|---|
| Before | 7.0, 5.3 | 5.4 | 42, 44, 55 |
| Ranges are scanned, decoded without allocations and written to the arena in parallel; one goroutine at a time links them | 4.8, 3.9 | 3.5 | |
| Linking is three stages (names, IDs, chains), and the expiry queue has pages instead of a map entry for each period | 4.3 | 1.9 | 13.7, 24.2, 13.6 |

I expected linking to cost 120 ns a grant and to need no stages. It cost 620 ns, 100 of them in the map of expiry periods.
The stages first passed a batch on by taking the next lock before releasing their own. Letting a batch leave a stage at once gained
nothing that I could measure (13.8 and 11.1 s against 10.3 and 12.4, the only runs on idle cores). It stays, since the code is about as short.

The final code, alternating with the old:

| | Before, s | After, s | CPU before, s | CPU after, s |
|---|---|---|---|---|
| 4.24M, 2 cores | 7.2, 4.6, 5.1 | 3.3, 3.1, 3.0 | 10.6, 7.7, 8.3 | 5.9, 5.9, 5.8 |
| 30M, 8 cores, over half taken by other work | 58, 45, 57, 70 | 19, 22, 22, 35 | 80, 66, 75, 77 | 51, 54, 52, 50 |

- **Ranges.** Grants are dense where a bulk load wrote them and sparse elsewhere, so equal spans of log indexes would not do. `Open` bisects by
  Pebble's size estimate. A range's own estimate includes two partial blocks for each level, and with many levels would never fall
  below the limit, so it uses differences of estimates from the first key. That takes 0.4 s at 30M, beside the scan.
- **Decoding.** The generator's decoder without string copies would add 22,000 generated lines, since it cannot be limited to one
  message. A decoder of 45 lines reads the seven fields, and a fuzz test compares it with the generated one.
- **Not built:** several writers for one table, and a stored copy of the index. The copy would skip the scan and the tables, but
  is a second format that must agree with the first, and has to be written while checks run.

## Restore

`BenchmarkRestore` replaces that state with an image of itself. Two runs with `GOMAXPROCS=2`, before the sections above and below:

| Step | s |
|---|---|
| Open the outdated disk and replay its log | 5.3, 4.6 |
| Export 706 MB, at the limit of 100 MB/s, verifying each table | 8.6, 8.7 |
| Import, build the index, install | 6.1, 5.3 |
| Sum. Between two replicas the export overlaps the import | 20.0, 18.6 |

## One index during an image transfer

RSS peaked at 1,630 and 1,645 MiB in those runs, against 1,030 to 1,060 for a restart, and at 9.5 GiB with 30M grants on real machines.
The new index was built beside the old one, because building it is what verifies an image, and the old state must stay usable until then.

The build is now part of the install, while Raft is stopped. The replica publishes a view that refuses checks, and the disk drops the old
index but keeps its store. A paused check can still be reading that index, so it is not unmapped by hand: up to three forced collections
release it. If the image is unusable, the old index is rebuilt. The price is that a lagging voter does not vote during the build.

The source verified each table with Pebble's `ValidateBlockChecksums`, which decompresses every block into a new buffer. That
was 1.7 GB of garbage for one image, or nine collections on a replica that is serving checks, in unpaced bursts of one table. It now
verifies the checksums of the bytes as it sends them. `BenchmarkRestore`, 4.24M grants and an image of 667 MB, two cores, alternating:

| | Before | After |
|---|---|---|
| Peak RSS, MiB | 1,590, 1,589, 1,605 | 1,102, 1,072, 1,116 |
| Open, export and install, s | 23.6, 20.2, 20.0 | 13.6, 14.3, 14.8 |
| Export: allocated, MB | 1,714 | 95 |
| Export: CPU with writing the file, s | 3.2, 3.0, 3.3 | 1.7, 2.0, 1.9 |

An image of 30M grants has 4.9 GB, which takes 49 s at 100 MB/s, so the limit is now 50 MB/s for each core. One run on 8 busy cores:
22 s to open, 18 to export and 46 to import and install, with a peak of 4,365 MiB. These benchmarks have no network and no checks.

A rejoining node waited 300 ms for a voter in its own site to apply its admission, and then fetched from another site. A busy voter missed that.
The wait is now 2 s, which a node loses only if that voter answers but does not catch up.
