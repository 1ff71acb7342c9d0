# The layout of the replicated state

## Problem

Three million grants have to load in two minutes on two cores that also run Raft, TLS and Pebble's
compactions. That is 40 µs for each grant in total, so apply got a budget of 10 µs. Grants must also be
listed by subject, resource and parent, and in steady state 400 of them end every second and have to
leave the disk without slowing anything down.

Every key costs a memtable insert now and a delete later, and a key at a random position costs
most. The layout, documented in `internal/state/keyspace/layout.go`, follows from counting keys.

## Options

| Layout | Inserts for a root grant | Deletes for it |
|---|---|---|
| Flat: the grant, its outcome, one listing each by subject and resource, an expiry queue | 5 | a read of the grant to find its listing keys, then 3 point deletes |
| Listings partitioned into expiry buckets (chosen) | 4 | 1 point delete and no read; a range delete for each bucket |
| The grant itself inside the bucket too | 4 | range deletes only |

The third was not built. A grant ID does not name its bucket, so a revoke would search every bucket, and
the check index needs the grants in creation order at start-up.

A bucket's width is a power of two, at most a quarter of the time for which the grant is retained. A fixed
width cannot work: with 17 minutes, grants of a year make 30,000 buckets for each list call to visit, and with a day,
a 15-minute grant stays on disk for up to 19 times its retention.

## Measurements

`go test ./internal/state -run '^$' -bench Load -benchtime 1000000x` with `GOMAXPROCS=2`: one million grants in
entries of 1,000, random subjects (128,000), resources (1,000,000) and lifetimes, on Pebble. The machine was a
shared 32-core AMD EPYC VM with a load average near 20. The variants ran side by side, three times.

| Variant | Apply, µs for each grant | List one subject, µs |
|---|---|---|
| Buckets, keys in the order of the writes | 8.5, 9.8, 10.8 | 641, 648, 914 |
| The same with each batch sorted by key (chosen) | 8.0, 8.9, 9.2 | 745, 780, 821 |
| Flat listings and an expiry queue, unsorted | 10.8, 12.0, 12.9 | 206, 263, 340 |
| Buckets, unsorted, a Pebble read for every operation ID | 10.7, 11.3, 12.5 | 690, 754, 857 |
| No listings at all, unsorted (the lower bound) | 4.7, 5.5, 5.9 | |

- Buckets save about 2 µs a grant and make a list call three times slower, because it seeks twice in every
  bucket. Half a millisecond is small beside the network round that a list waits for. The cost of the deletes
  was not measured for either layout.
- The two listing entries are about 45% of apply. A profile of the unsorted version had 48% of apply in the memtable's
  skip list and about 15% in the check index.
- Sorting was expected to remove most of the skip list's cost, and gained a tenth. It helps the two
  sequential key ranges only. A thousand random listing keys are still far apart in a large memtable.
- A tick entry writes one key and reads none: 2 to 3 µs. A revoke reads one key and writes three, whatever the
  number of descendants: 13 to 23 µs.
- At full size, pinned to two cores, apply took 10.2 µs a grant: 31 s for three million. With a load average
  above 30 on the machine it was 10.7 to 11.6 µs.

## Start-up

`Open` scans the grants in ID order and adds them to the check index. One grant at a time, that took 6.6 s for three
million and 9.1 s for 4.5 million. Two thirds of it were the index's cache misses, and less than a fifth Pebble's scan.

Adding 256 at a time lets the index prefetch. Side by side at one million grants, with a load average of 57:
2.2, 2.4 and 3.0 s before, and 1.7, 1.9 and 2.7 s after. At full size under similar load it took 4.8, 5.5 and 7.6 s for
three million, and 9.9 s in one run with 4.5 million. That leaves too little of a 10 s restart at the larger size.
[restart.md](restart.md) continues with a parallel build and tables that are sized in advance.

## Reclamation changes no result

Replicas batch entries differently, so they delete at different moments. Existence is therefore defined by the
floor alone, and every read applies that test before it trusts a stored key. Deletion runs at the start of an apply,
against committed data only, and removes at most 256 grants plus one for each write in the batch, so it keeps up with any write rate.

A subject's revocation is one key, and it must outlive every grant that it covers without a scan of them at the time of the revoke.
It is reviewed an hour later, and filed under the last bucket that still has such a grant.

`TestResultsDoNotDependOnBatchingReclamationOrRestarts` replays random histories with different batch sizes and budgets,
crashes and snapshot transfers, and compares every result with an uninterrupted run.
