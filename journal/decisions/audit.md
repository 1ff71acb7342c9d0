# The audit log and the watch

[audit-archive.md](audit-archive.md) later added the archive that keeps every record for 90 days.

## Problem

Every write needs a record with its clock evidence, the same on every replica, while three million grants still load in two minutes.
A hundred gateways need the changes as a stream without slowing checks.

## Where records live

| Option | Verdict |
|---|---|
| Keep the Raft log longer | It has no outcomes, and a replica that rejoins from an image has none of it. |
| A file on each replica | Chains differ after a transfer, so a cursor would work on one replica only. |
| One key in the state for each write, with indexes by subject and resource | Two more random inserts a write. The two listing entries already are 45% of apply. |
| One key for each log entry, no index (chosen) | One sequential insert and one copy of the evidence for up to 2,000 writes. |

Only the last was built. A key holds the sequence, the floor and the byte offset, so retention and time ranges are binary searches over keys. A query
by subject searches the encoded bytes and decodes only records that contain the subject.

Expiries need an order that the listing buckets, at least eight minutes wide, do not have. Each grant therefore gets one more key, by expiry.
Timers in memory would have been cheaper, but no cursor could resume them on another replica.

## Cost

All figures are from 32-core AMD EPYC VMs. The cost of the record and that of the expiry key were not separated.

| Measure | Before | After | Conditions |
|---|---|---|---|
| Apply, µs a grant | 19.1, 11.5, 8.5 | 22.0, 13.2, 11.8 | `BenchmarkLoad` with 1M grants, side by side on 2 cores each, load average 90 |
| State image at 3M grants | 386 MiB | 628 MiB | One run, right after the load, with the first default retention, 256 MiB |
| Loading 3M grants into five replicas | 77.1 s | 75.9 s | One run each on an idle VM. The later commit has other tuning too; the run took 668 and 781 CPU seconds. |

The image is the real price. Its growth is bounded by the retention plus one key a grant.

## Retention

The first design had one budget of 256 MiB. At 1,156 bytes a record and 400 writes a second that is ten minutes, and any caller could shorten it with
refused writes. Who elevated and who approved was gone before anybody asked.

| Option | Verdict |
|---|---|
| A larger budget | 90 days of that load are 3.6 TB. |
| Do not record refused writes | Routine grants evict just as well. |
| Flag the records that contain a security event | One request in a batch of 2,000 refused writes would keep them all. |
| Two independent chains | Two orders to merge in queries, the watch and a replay, and two hashes to trust. |
| One chain, a record for each run of one kind of event, and a second link (chosen) | The watch and the replay keep their order. |

Only the last was built. A security record is stored a second time under its own prefix, so both windows are still trimmed by range deletes. Routine
records carry the second link too. Otherwise the security records just before the complete part could be removed unnoticed.

A security event must be one that a caller cannot repeat freely. A revoke and a cancellation succeed any number of times, so only the one that ends
an elevation counts. `revoke-subject` is routine because anyone may run it on itself. That leaves requests, which have a token bucket: a request and its
cancellation take 2,207 bytes, so 60 plus one every 10 minutes is 27 MiB in 90 days. A flat 60 an hour would be 273 MiB. Tokens are charged by size,
because a request can name 10 KiB of resource and actions. Break-glass has its own bucket, so that a looping script cannot lock its owner out.

## Record size

A witness signs ten observations a second, so consecutive records repeat them. An observation now has a key of its own, to which the next 256 records
can refer. The digests of the last record's observations are replicated, so every replica counts the same bytes. The hash, and the fields of a new grant's
`change` that equal the write's, are restored on reading. Security copies keep their evidence, because they outlive the observations.

Side by side on 12 busy cores of the same VM:

| Measure | Before | After | Conditions |
|---|---|---|---|
| Bytes a record | 1,156 | 400 | `BenchmarkSingleWrites`: one grant an entry, five synthetic witnesses |
| µs an entry, with building it | 49, 32, 36 | 57, 37, 40 | The same. In a profile, finding the repeated observations takes 2.7 µs. |
| Apply, µs a grant | 13.6 | 14.3 | `BenchmarkLoad` with 3M grants, one run |
| State image | 651 MiB | 553 MiB | The same |

Smaller records do not shrink a window that is full; they make it last longer. The image shrank because the routine default went from 256 to
128 MiB, which now lasts 14 minutes instead of 10. A full security window adds up to 512 MiB before compression; that image was not measured.

## Watch

One goroutine per replica reads released changes at most every 50 ms and encodes each page once. A watcher holds a cursor and no queue. The read is
the ordinary linearizable one, so the replica needed no change, and a replica that is cut off ends its watches instead of going silent.

`grantd bench --workload polaris --grants 300000 --duration 15s --watchers N`, alternately on an idle VM:

| Watchers | Check p99 at the worst site, ms | Revoke p99, ms | CPU per check at site a, µs |
|---|---|---|---|
| 0 | 1.74, 1.30, 1.28 | 131, 130, 129 | 136.0, 133.0, 132.7 |
| 100 | 1.49, 1.41, 1.25 | 130, 130, 130 | 137.0, 135.7, 133.0 |

The watchers received about 720,000 events in each run. They cost about 1% of a replica's CPU, and the change in latency is within the spread.

Audit and watchers together, against a build with the two audit calls removed from apply; 50,000 grants, 2,000 connections, 10 s, alternating:

| Build | Check p50, ms | Check p99, ms | Revoke p99, ms |
|---|---|---|---|
| No audit, no watchers | 0.55, 0.50, 0.48 | 4.16, 2.46, 2.50 | 154, 141, 143 |
| Audit and 100 watchers | 0.57, 0.54, 0.54 | 4.48, 2.37, 2.66 | 147, 143, 143 |

The p99 is within the spread. The median is 0.02 to 0.06 ms higher in each pair.

A revoke does not list the descendants that it ends, because that takes time proportional to their number. It has a `cascades` flag, on which a gateway checks its connections again.

## Decision log

`BenchmarkDecisionLog`, on a busy machine: 147 to 193 ns on the path of a check, and 3.1 to 3.4 µs with the writer's encoding, which is 3% of a core
at 8,000 checks/s. It was not measured in a cluster.

## Wrong guesses

Both came from the floor, which is 0 until the first tick.

- The first cold start's record, which names the first admins, was 57 years old at the first tick and was dropped. Age now counts from the first floor.
- A watch that started on a new cluster got a cursor from 1970, which expired with the first tick. Such a watch is now refused as retryable.
