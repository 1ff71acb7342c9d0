# Restart time

A replica no longer uses the index checkpoint that this file describes, because it [kept damage to the index](../bugs/checkpoint-keeps-damage.md).

## Problem

A replica must serve again 10 s after a process restart and 30 s after a restore, on two cores, with 3M live grants and a full
retry window. It has to rebuild the check index from Pebble first. That took 5 to 10 s, which left nothing for the log replay,
the first lease round and a loaded machine.

## Method

`BenchmarkChurn` ([churn.md](../measurements/churn.md)) wrote a data directory, which was copied while the process was stopped, as a crash would
leave it. It holds 4.48M grants, two thirds of them live. Its compactions were then allowed to finish.

    go test ./internal/storage -run '^$' -bench Churn -benchtime 19x -timeout 0 -churn-directory /tmp/churn
    taskset -c 0,1 go test ./internal/storage -run '^$' -bench Restart -benchtime 1x -churn-directory /tmp/churn

These commands close the directory cleanly. Give the first `-skip-close` to leave a log to replay, and the second `-checkpoint=false` to rebuild the index.
The files were in the page cache, and the build had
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
  is a second format that must agree with the first, and has to be written while checks run. [It came later](#restart-in-a-second).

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

## Restart in a second

The next target was 1 s from the start of the process to the first check, at 3M grants on two cores, where it took 4 s. Unless stated,
the figures below are from a VM at a load average of 20 to 180.

**Roofline.** The index of 3.2M grants has 400 MB. One core faults that in with huge pages in 0.02 s, and copies it from the page cache in 0.08 s.
The network adds 0.3 to 0.4 s: up to 150 ms until the peers dial again, three round trips for a handshake, the catch-up and a lease round.
The clock's baseline is saved, and costs nothing.

| Design | Load | Why not |
|---|---|---|
| Rebuild from Pebble | 6.2 s of CPU at 3.4M grants | Stays as the fallback |
| A flat file of records | 3.7 s of CPU, by that profile: filling blocks takes 1.7 and the tables 2.0 | Too slow |
| Copy the memory between two applies | The roofline | Stalls apply for at least 0.1 s, and 1 s at 30M |
| Copy it in a forked child | The roofline | Copy-on-write splits the huge pages and can double the index's memory |
| Build a second index in the background, and save that | The roofline | Twice the memory, and a rebuild's CPU time for each file |
| Keep the index in shared memory that outlives the process | None | No checksum, no huge pages by default, and a kill can interrupt a write |
| **Fuzzy checkpoint with a write barrier** | 0.16 to 0.20 s of CPU at 3.8M | Chosen |

Only the first and the last were built.

### The checkpoint

The arena holds 32-bit references and no addresses, so its bytes are an index in any process. The exception was `hash/maphash`, whose
results differ between processes even for one seed. Seeded XXH3 replaces it.

A goroutine copies 64 KiB every 2 ms while it excludes apply: 11 µs at the median and 44 µs at the p99. Meanwhile the writer records each
range that it changes, and those are copied again. The last step adds what is on the Go heap, in 0.7 ms. The file is then the index at
exactly one log index. From there on, the changes that are already encoded for agents are appended every 100 ms. A start replays them up to the
index of the durable state, whose hash must match, and the Raft log does the rest as before.

- **A missed barrier is a wrong answer after a restart.** That is the design's price. A test compares all memory before and after each call of the writer
  in random histories, and requires every changed word to be marked. It found a real omission at once, because tree nodes had just
  become mutable in another change. Removing each of the 32 marks in turn failed it 27 times, and the other five repeat a mark of the same call.
  A second test compares every field by reflection.
- **Readers write too.** A cached revocation is one word and right in any version. A cached scan is a sequence lock, and can be copied torn or locked.
  Each load therefore raises the version below which a cache counts as empty.
- **No format to maintain.** The checksums are seeded by a hash of the executable. A version number would have to be raised by hand with each change of the
  layout, and forgetting it once is a breach. An upgrade thus costs one rebuild. So do a transfer of an image and a restore, which is why the parallel rebuild stays.
- **A new file is useless until the state is flushed up to it**, so the old one is kept and appended to until then.
- **Replaying changes** took 0.15 s for about three minutes of writes. A new file starts when they reach 1/48 of the data, which
  bounds that near 0.2 s and writes about 1.7 MB/s on average. The rest of the storage writes 0.65 MB/s, without its syncs.
- **A start no longer reads the stored grants**, so a corrupt block among them is found by its first read or compaction, as for every other key.

**Cold memory.** The same load sometimes took 1.6 s of CPU, all of it in `pread`. I suspected the page cache. The cause is the VM, which returns free
huge pages to its host after two seconds: the first touch of 400 MB then takes 1.6 s instead of 0.02. Two cores halve that, and more threads gain nothing.
Small pages came from fragments that the VM had kept, and were five times faster than that, but they lose on any other machine and would have to be
collapsed under running checks. Mapping the file takes 0.07 s, but checks could then wait for the disk. Neither is used.

### The log

With the index loaded, verifying the retained log was the largest part, at 0.30 s. It now runs beside the load of the state. Without a copy of each entry and with blocks of
64 KiB instead of 4, it takes 0.16 s. `BenchmarkRestart` after a clean close, on two cores:

| | Open, s | Peak RSS, MiB |
|---|---|---|
| Rebuild, 3.4M grants | 4.9, 4.2 | 828, 823 |
| Checkpoint alone, 3.4M | 0.54, 0.44 | 593 |
| With the changes to the log, 3.8M | 0.25, 0.79 (cold memory), 0.23, 0.27 | 556 |

After a kill, replaying 10 s of writes took 0.16 s in a cluster, and the state was flushed only after 8 MiB of log, over a minute. It is now flushed after 2 MiB.
More flushes mean either more compactions or more tables for each read. One run each, with a figure for each ten simulated minutes:

| Flush after | Flushes for each compaction | CPU at 3M grants, s | Written, MB | CPU at 0.7M, s | Median `ListGrants` at 0.7M, ms |
|---|---|---|---|---|---|
| 8 MiB | 8 | 18, 15, 20 | 386, 315, 481 | 17, 16, 22 | 2.0, 2.1, 2.9 |
| 2 MiB | 8 | 23, 26, 24 | 730, 597 | | |
| 2 MiB | 12 (chosen) | | | 16, 20, 24 | 2.1, 3.3, 3.9 |
| 2 MiB | 24 | 14, 21, 18 | 290, 493, 361 | 18, 18, 21 | 4.0, 3.8, 4.6 |

I first chose 24, which looked free until I timed the listings.

Not built: connecting to the peers while the disk opens would hide about 0.2 s. The pinned keys are in the state, though, and those in the configuration file can be retired ones.

### Result

An otherwise idle 32-core VM, two cores for each replica, 400 writes a second, and 4 s between each stop and the start. Every answer was verified. The time is from the start until the node is ready.

    grantd bench --grants 3000000 --connections 200 --load-cores 4 --check-rate 20000 --settle 18s --duration 70s --json \
      --faults kill-follower,kill-leader,stop-follower,kill-follower,stop-leader,kill-follower,kill-leader

| Data | First kill, s | Later kills, s | Graceful stops, s |
|---|---|---|---|
| 3M grants | 3.69 | 0.72, 0.73, 0.69, 0.79 | 0.65, 0.55 |
| 300,000 grants and 20,000 groups, at 10,000 checks a second | 1.27 | 0.37, 0.70 | 0.59 |

The first kills came 20 s and 7 s after the bulk load, and took as long as a rebuild. A checkpoint of 1.5M grants took 11 s, so I infer that the first one was not complete.
These runs had under two minutes of changes to replay. Cold memory would add up to 0.8 s, and miss the target.

In another run, at 1.5M grants and 30,000 checks a second, all replicas wrote a checkpoint at once. At the site with one replica, the median one-second p99 was 1.10 ms during those 11 s
and 1.02 ms in the other 19. The worst were 4.5 and 3.2 ms against 3.3 and 1.8. RSS stayed at 675 to 676 MiB.

### Memory of a small replica

A nearly empty replica reaches 400 to 450 MiB under 400 writes a second. After 150 s its live heap was 113 MB: 48 for Pebble's memtables and cache, 18 for
the cache of the log, and about 13 for the changes kept for agents. The collector then lets the heap grow by 192 MiB, which is deliberate, because each
collection shows in the p99.9 ([check-latency.md](../measurements/check-latency.md#garbage-collection)). The more frequent flushes allowed memtables of half the size,
which lowered the peak RSS of a load of 700,000 grants from 521 to 451 MiB at the same rate. The rest stays.
