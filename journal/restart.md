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

## Restore

`BenchmarkRestore` replaces that state with an image of itself. Two runs with `GOMAXPROCS=2`:

| Step | s |
|---|---|
| Open the outdated disk and replay its log | 5.3, 4.6 |
| Export 706 MB, at the limit of 100 MB/s, verifying each table | 8.6, 8.7 |
| Import, build the index, install | 6.1, 5.3 |
| Sum. Between two replicas the export overlaps the import | 20.0, 18.6 |

## Open: two indexes during an image transfer

RSS peaked at 1,630 and 1,645 MiB in those runs, against 1,030 to 1,060 for a restart. That is above the 1.5 GiB target, before any
client connection. It happens only when a replica with a full state needs an image: after a restore, or after missing more than
the 64 MiB of log that its peers retain. It ends with the first garbage collection after the install.

Building the new index is what verifies an image, and until then the old state must stay usable: Raft keeps applying to it during a
catch-up, the transfer can fail, and a cold start may need it. A paused check can also still be reading the old index, so it cannot be
unmapped by hand. The fix is to move the build into the install, while Raft is stopped: publish a view without an index, collect
the old one, build the new one, and rebuild the old one if that fails. That adds a state without an index to the replica and a new
failure path to the install, for a few seconds of memory on a replica that is not serving. It is not built. Allow 2 GiB for a
replica of this size.
