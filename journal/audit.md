# The audit log and the watch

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
| State image at 3M grants | 386 MiB | 628 MiB | One run, right after the load, with the default retention of 256 MiB |
| Loading 3M grants into five replicas | 77.1 s | 75.9 s | One run each on an idle VM. The later commit has other tuning too; the run took 668 and 781 CPU seconds. |

The image is the real price. Its growth is bounded by the retention plus one key a grant. Not tried: storing an observation once when
consecutive records repeat it, and leaving out of `change` what the write already says.

## Watch

One goroutine per replica reads released changes at most every 50 ms and encodes each page once. A watcher holds a cursor and no queue. The read is
the ordinary linearizable one, so the replica needed no change, and a replica that is cut off ends its watches instead of going silent.

`grantd bench --workload polaris --grants 300000 --duration 15s --watchers N`, alternately on an idle VM:

| Watchers | Check p99 at the worst site, ms | Revoke p99, ms | CPU per check at site a, µs |
|---|---|---|---|
| 0 | 1.74, 1.30, 1.28 | 131, 130, 129 | 136.0, 133.0, 132.7 |
| 100 | 1.49, 1.41, 1.25 | 130, 130, 130 | 137.0, 135.7, 133.0 |

The watchers received about 720,000 events in each run. They cost about 1% of a replica's CPU, and the change in latency is within the spread.

A revoke does not list the descendants that it ends, because that takes time proportional to their number. It has a `cascades` flag, on which a gateway checks its connections again.

## Decision log

`BenchmarkDecisionLog`, on a busy machine: 147 to 193 ns on the path of a check, and 3.1 to 3.4 µs with the writer's encoding, which is 3% of a core
at 8,000 checks/s. It was not measured in a cluster.

## Wrong guesses

Both came from the floor, which is 0 until the first tick.

- The first cold start's record, which names the first admins, was 57 years old at the first tick and was dropped. Age now counts from the first floor.
- A watch that started on a new cluster got a cursor from 1970, which expired with the first tick. Such a watch is now refused as retryable.
