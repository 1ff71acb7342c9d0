# Sealing, compactions and checkpoints beside checks

## Problem

The second release, eba8a79, was slower than the first at full size, and its background work was the main cause.

- Sealing the audit archive made half of a replica's garbage. While delegable grants were revoked it took up to a third of the CPU, and
  with a site down that overloaded the survivors for over a minute.
- Compactions ran unpaced, because [runs without a large one](../measurements/cpu-per-check.md#a-write-storm) had shown no gain from the pacer.
- Loading 3M grants took 107 to 122 s, against 72 to 80.
- After a power loss the index checkpoint was usually unusable.

## Method

All builds had `CGO_ENABLED=0`. Unless stated, a cluster run had all five replicas on one 8-core AMD EPYC VM, with 3M grants. Those VMs differ in speed by up to
1.7 times, and one of them by 1.5 times from run to run. Allocated bytes and the number of collections repeat well there, and latencies do not. Variants were therefore
compared within one run where possible: as different followers of one cluster, or by switching between them every few seconds.

## Cascades

A segment lists the grants that each revocation ended by cascade. Listings are partitioned by expiry, so finding one grant's children opened an iterator in every bucket,
even if it had none. The resolver now collects one level of all of a segment's trees, and reads it in one merge join with the stored entries.

`BenchmarkResolveCascades` seals 1,000 revokes among 200,000 parents with two delegations each. Three runs side by side, on overloaded cores:

| Variant | ms | Allocated, MB |
|---|---|---|
| An iterator for each grant and bucket | 2,560, 1,879, 1,407 | 242 to 321 |
| Merge join | 451, 271, 277 | 22 to 37 |
| **Merge join that tries 32 steps before a seek** | 274, 252, 222 | 22 to 33 |

The steps gain little here, since the store has few levels. On followers in `storm-outage`, over 70 s, the join took 2.5, 10.4, 1.7 and 3.2 s without them,
and 1.9, 1.6, 1.7 and 2.5 s on another follower of the same runs with them. Those followers also differed in block size or cache.

The cost is not purely proportional to what was ended. Each ended grant costs one read. The join costs the lesser of one seek for each parent and bucket, and one scan of all
delegations' entries. I did not build a second listing ordered by parent, which would make that one seek. By estimate, its insert for each delegation costs more at Polaris's usual mix than it saves.

## Sealing without garbage

Sealing decoded each record, encoded it for its hash and for the columns, and then decoded and encoded it again to verify the segment. It now rewrites the stored bytes
in buffers that the next segment reuses, and decodes only the changes that cascade. It needs no hash either, because the next record has that of the last.
The verification compares each record's bytes after decompression, and decodes the last record to check its hash. A test compares whole segments with the export. The format is unchanged.

`BenchmarkSeal`, 12,400 writes, three runs side by side on overloaded cores:

| Variant | µs for a write | Allocated, MB | Allocations | Stored bytes for a write |
|---|---|---|---|---|
| Before | 50, 40, 42 | 116 | 982,000 | 78.4 |
| **On the encoded form** | 23, 19, 12 | 4 to 6, with the growth of the buffers | 25,000 | 78.8 |
| The same, with zstd's default or fastest level | 13 to 28 | 4 to 7 | 25,000 | 82.8, 82.4 |

What is left is the read of each distinct clock observation. With the [outcome filter](#apply) and the change to checkpoints, a replica allocated 14 GB in a load instead of 29, in 73 to 81 collections instead of 170 to 177.

## Pacing

I did not lower the threads' priority. The kernel would then suspend such a thread at any instruction, also while it holds one of Pebble's locks or while the collector waits
for it, and `SCHED_IDLE` had [not helped](../measurements/cpu-per-check.md#a-write-storm). Sealing and compactions instead stop after each 200 µs, where they hold no lock. Pebble's `CompactionScheduler` offers
such a point every 128 keys. The time that `sched_yield` takes there shows whether another thread was waiting, in any process, so no load has to be sampled.

One replica on two cores took 3,000 checks/s and 1,800 writes/s for 420 s, and the variant changed every 3 s. Each cell has four machines, of which the second and the fourth had 6% of steal:

| Variant | One-second p99: median, ms | Third quartile, ms |
|---|---|---|
| Unpaced | 4.2, 6.7, 6.7, 7.0 | 6.4, 10.6, 8.0, 8.7 |
| Sleep 0.8 ms after each slice | 2.5, 6.3, 5.4, 5.9 | 4.0, 10.1, 6.8, 7.0 |
| Only yield | 3.4, 6.1, 5.2, 5.7 | 4.5, 9.7, 7.2, 7.6 |
| **Yield, and sleep up to 4 ms by the share of contended yields** | 2.6, 6.0, 4.8, 5.7 | 3.3, 8.4, 5.8, 7.4 |

The chosen variant is little better than the fixed sleep. It also runs at full speed on an idle core, and takes a twentieth of a saturated one. Work that falls behind only
yields: compactions after six flushes, and sealing at a backlog of 512 MiB or 20 minutes. The state keeps over twice that size, so waiting loses no record. Flushes are not paced.

Two other comparisons were void, because the generator itself was late by 6 to 92 ms at its p99: one run for each variant at 3,700 writes/s, and the same rotation on the 32-core VM.

## Pebble's memory and levels

Without cgo, each read that misses the cache allocates its block on the Go heap. I had suspected the memtables, but Pebble reuses those.
Followers of one cluster in `storm-outage`, over 70 s, in two runs for each group of rows:

| Blocks, KiB | Base level, MiB | Cache, MiB | Allocated, GB | Of which blocks | Compactions, s | Peak RSS, MiB |
|---|---|---|---|---|---|---|
| 16 | 64 | 128 | 3.3, 3.3 | 2.2, 2.1 | 6.1, 4.5 | 1,067, 1,112 |
| 8 | 64 | 128 | 2.3, 2.3 | 1.1, 1.1 | 7.2, 5.5 | 1,091, 1,081 |
| 4 | 64 | 128 | 1.8, 1.6 | 0.7, 0.6 | 3.7, 3.1 | 1,063, 1,086 |
| | | | | | | |
| 4 | 256 | 128 | 1.9, 2.0 | 0.8, 0.7 | 9.7, 13.8 | 1,086, 1,080 |
| 4 | 64 | 128 | 1.7, 1.9 | 0.6, 0.7 | 3.6, 8.0 | 1,051, 1,091 |
| **4** | **64** | **80** | 1.7, 1.9 | 0.7, 0.8 | 6.2, 4.9 | 1,003, 1,034 |

The settings were 16, 256 and 128 before. `BenchmarkChurn` shows no gain from small blocks, because it reads only recent grants, and in `BenchmarkLoad` they cost 3 to 6% more CPU.
In `BenchmarkChurn` the smaller base level saved 7 and 11% of the CPU, a base level of 1 GiB cost 20 and 25% more, and tables of 2 MiB gained nothing.

## Apply

Each write looked up its operation ID in every level of the store, and nearly always in vain. IDs grow with time, so the state machine now keeps the latest 32,768 to 65,536 in memory,
with a watermark above all others. A retry, or an ID below the watermark, still reads the store. A caller whose clock is ahead raises the watermark, which costs only that read.

| Two machines, side by side | Without the filter | With it |
|---|---|---|
| `BenchmarkLoad`, grants/s | 34,200, 47,500 | 40,700, 58,000 |
| `BenchmarkChurn`, median apply of eight writes, µs | 299 to 347, 209 to 236 | 225 to 252, 161 to 168 |

Sorting a transaction's changes by integer prefixes took `fillBatch` from 10% of apply to between 5 and 7%, in profiles of loads.

## Checkpoints

A bulk load was recognized by the growth within one poll of 100 ms, so each gap between its entries started a checkpoint. A leaky bucket now requires about two quiet seconds.
I did not measure that change alone.

The checkpoint was never synced, on the reasoning that a damaged one fails its checksum. It did so after nearly every power loss: the state's flush is durable, and the changes that lead up to it were not.
They are now synced after each flush. After one power loss under 400 writes/s at 360,000 grants, five of five replicas loaded their checkpoint, and none of five of eba8a79 on the same disk.
A power loss between a flush and that sync still causes a rebuild.

## Result

Four machines ran both versions in turn: the load, and then 240 s of 8,000 checks/s and 400 writes/s at one replica. The newer build had other changes too, and lacked the faster sort.

| One replica | eba8a79 | Now |
|---|---|---|
| Load: allocated, GB; collections | 29; 161 to 174 | 11 to 12; 58 to 66 |
| Load, s | 116, 157, 118, 139 | 93, 119, 100, 124 |
| Collections in the steady run | 30, 37, 27, 20 | 15, 14, 20, 14 |
| Cores for apply, the log, Pebble, sealing, checkpoints and the collector | 0.15, 0.22, 0.15, 0.18 | 0.13, 0.14, 0.12, 0.12 |
| p99 of uncontended checks, ms, with 1 to 9% of steal | 4.5, 8.3, 7.2, 9.1 | 9.0, 15.2, 6.0, 6.4 |
| The generator's lateness at the p99, ms | 0.8, 1.8, 1.8, 2.1 | 2.4, 3.8, 1.6, 1.7 |
| Peak RSS, MiB | 1,017 to 1,091 | 979 to 1,027 |

The p99 followed the generator's lateness, so these runs show no gain in latency.

With two cores for each replica on the 32-core VM, the load took 89.5 and 81.2 s, around one run of the first release at 76.2 s. That misses the aim of being no slower.
On the 8-core VMs, where the cores are the limit, it takes 1.2 to 1.3 times as long as that release, which had no archive.

## What is left

- Apply is busy for 70% of a load, and the sequencer's window of 6,000 writes bounds the rest. A fifth of apply reads the parents of delegations.
- At 400 writes/s, two thirds of storage's CPU is apply and the log's syncs. Most of the remaining garbage comes from gRPC and from peer messages.
