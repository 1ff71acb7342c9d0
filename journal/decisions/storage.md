# Storage and the peer transport

A replica has two cores and 1.5 GiB, must load 3M grants in two minutes, and must replace its whole history without ever being
left with neither the old nor the new one. All numbers come from a 32-core AMD EPYC VM with ext4 that other work was also using.

## Layout

Log and state are separate Pebble databases. Only the log has a WAL, since the Raft log already replays the state. The log names its state
store, so installing an image is one synced batch. One shared database was not built: replacing the state in it would be a range
delete plus an ingestion, with the old data gone before the new check index exists.

A corrupt log cannot hold a flag saying that it is corrupt. Stores therefore have generations and the newest log wins. An empty newer
log is both the marker for corruption found at run time and the reason that damaged stores can keep their names.

An entry that passes its hash but does not decode is deliberately not corruption. It is the same on every replica, and all five would abandon their disks.

## Tuning the state store

`go test ./internal/storage -run xx -bench Load -benchtime 3000x`, pinned to two cores: 3M grants with random subjects and resources, saved
with a sync and applied in entries of 1,000 on one goroutine. Generating the entries is included. Variants ran side by side. The machine's load
average was about 15 in the first run and up to 57 in the other two, so CPU time and bytes are more comparable than rates.

| Variant | Grants/s (thousands) | CPU (s) | Written (GB) | Image (MB) | Peak RSS (MiB) |
|---|---|---|---|---|---|
| Chosen: 32 MiB memtable, 128 MiB cache, 16 KiB blocks, L0 threshold 8, bloom filters, fastest compression | 47.9, 36.0, 35.9 | 83, 88, 87 | 2.6, 2.7, 2.6 | 355 | 578 |
| Pebble's default sizes and compression, no filters | 49.5, 42.4, 40.3 | 90, 84, 88 | 3.2, 3.2, 3.3 | 390 | 548 |
| Chosen without compression | 53.3, 38.7, 38.7 | 71, 76, 75 | 2.6, 3.2, 3.2 | 590 | 581 |
| Chosen without bloom filters (one run) | 49.1 | 83 | 2.6 | 337 | 573 |
| Chosen with 4 KiB blocks (one run) | 46.4 | 88 | 2.7 | 362 | 581 |
| Chosen with L0 threshold 4 (one run) | 46.4 | 92 | 3.1 | 354 | 582 |
| Chosen with a 192 MiB cache (one run) | 47.6 | 83 | 2.6 | 354 | 585 |

The guess that tuning would speed up the load was wrong: every variant exceeds the required 25,000 grants/s, and the defaults had a higher rate
than the chosen settings in all three runs, at the same CPU time. The chosen settings write 18% less and make a 9% smaller image, and are kept for that.
Compression costs about 12 s of CPU and shrinks the image by 40%, which shortens each rejoin (export in 4.0 to 4.6 s against 6.5 to 7.2 s).
Bloom filters gain nothing here, probably because operation IDs are ordered by time and a new one misses every table by its bounds. They are kept for
lookups of old keys, which this benchmark does not measure. Reopening with 3M grants took 5.3 to 6.6 s. The slowest entry took 83, 234 and 495 ms.

A synced `Save` of 1 KiB takes 0.40 to 0.53 ms, and one of 256 KiB 1.5 to 1.7 ms. A synced one-key commit in `memorykv` takes 0.6 µs.

[write-cost.md](../measurements/write-cost.md) and [restart.md](restart.md#the-log) have the later changes to these settings.

## Pebble's failure behavior

- If the fatal error handler returns, a commit whose sync failed reports success. The handler never returns.
- A failed flush is retried forever while writers stall. Every background error is fatal.
- A new database's first WAL has the old format, in which corruption reads as the end of the log. A store is created, closed and reopened before it holds data.
- `Open` does not read table blocks, so a bad block would stop the replica again after each restart. The first failed read leaves a `CORRUPT` file.
- The first `Export` copied tables under fresh frame checksums, which would have carried a bad block to every node that rejoined from it. It now verifies each table.

## Transport

`go test ./internal/replica/peer -run xx -bench Send -cpu 2`, both ends in one process over loopback, three runs: one 64-byte message at a time takes 24 to 27 µs.
With 1,000 in flight, coalescing brings that to 0.86 to 0.91 µs each, without a linger timer. Messages of 256 KiB move at 510 to 590 MB/s.

A connection attempt that starts inside a silent partition hangs until its timeout, and the timeout must cover three round trips between sites. Sequential attempts
would thus delay a repair by seconds. Attempts overlap instead, one every 150 ms. On loopback the first message arrived 50 to 66 ms after healing (nine runs, two-way and
one-way partitions, all healed at the same phase of the interval). Between sites, expect up to 150 ms plus three and a half round trips. Since several attempts can succeed, the listener
replaces the old connection at the first frame and not at the handshake: otherwise an abandoned attempt could close the one in use.

The sender's heartbeats first came from the goroutine that encodes messages. Under the race detector on an overloaded machine, a 64 MiB message was lost in 4 of 4 runs, which fits
the listener timing out during the encoding; Raft would have retried it with the same result. With heartbeats on their own goroutine it arrived in 4 of 4.
