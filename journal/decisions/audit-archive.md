# Ninety days of audit records

## Problem

The state held 128 MiB of routine records: 14 minutes at 400 writes a second, or 9 s under one caller's refused writes. An admin's grant of `*` on `**` was
routine, and `audit list` showed nothing once it was gone. Ninety days are 3.1 billion writes, 1.2 TB in the state's encoding.

## Where the records go

| Option | Verdict |
|---|---|
| A larger window in the state | Every image and backup would carry it, so a rejoin would take hours. |
| An object store | A dependency with credentials, so not a default. Segments are immutable, and any tool can copy them there. |
| Segments whose boundaries are log entries | Identical files on all voters, but apply would depend on the slowest disk, and the first release could not take part. |
| Segments that each voter cuts by itself (chosen) | No protocol. The hash chain, followed backward from a voter's own state, authenticates what it fetches and exposes an abandoned history. |

Only the last was built.

## Size

Records are transposed into one column for each field path, with integers as differences, and compressed with zstd. Hashes are recomputed, so a segment stores two. The encoder
decodes its result and compares the last hash before a file is written.

| Traffic | Bytes a write |
|---|---|
| The state's encoding, one grant an entry | 400 |
| Synthetic: 400 writes/s in 125 entries, a random UUID in each resource | 78.4, of which the filter is 3.3 |
| A real cluster under `polaris`, 30,000 grants, 400 writes/s for 150 s | 68.5, 69.5 and 69.4 in three segments; 44.7 during the bulk load |

What remains is mostly random: operation IDs, resources, and 50 signatures with nonces a second. The signatures are a fixed rate, so a cluster with a few writes a second
pays more for each, though less in total. The gains of columns and differences were not measured separately.

## Search

An index by subject would cost each write a random insert. Instead each segment has a blocked Bloom filter, of which a lookup reads one 128-byte block; 6 of 10,000 absent
subjects were false positives. `BenchmarkLargeArchive` with 250,000 one-record segments, one run on a busy 32-core AMD EPYC VM, from the page cache:

| Measure | Time |
|---|---|
| Find the oldest record by subject | 8.4 s, or 34 µs a segment, over 62 pages |
| Read a full segment of 12,400 writes | 55 ms |
| Read all headers at start | 4.9 s |
| One idle maintenance step | 65 ms |

The last was a surprise: the step ran every second, so a full archive would have cost 6% of a core. Its interval now grows with the number of segments, to 11 s. A cold disk was not measured.
A second level of filters, one a day, would shorten a search for a rare subject but not for an active one, which is in every day. It was not built.

## What a caller without a role can add

The first version limited only refused writes. That missed the writes that succeed without limit: revoking a revoked grant, canceling a closed request, and `revoke-subject` of oneself,
each with 1 KiB of reason. An existing test even flooded the log that way. The first two change nothing and are now omitted beyond the quota. Apply cannot know cheaply whether the
third ended a grant, and a replay after a data loss needs every one that did, so it is refused instead.

The usages are part of the summary that every apply stores, so their number is bounded. At first the callers after the 64th shared one quota. With 128,000 callers that is
nearly everybody, and one flood hid all their refusals. The usages are now a Space-Saving sketch of 32 entries: a new caller takes over the smallest count, and a flood keeps its own.

## Cascades

Listing descendants in apply would make a revoke cost time proportional to the tree. The sealer lists them from a snapshot, outside the hash, and a query does so for unsealed records.
The first version traversed a tree once for each event, so a batch that revoked it 5,000 times listed it 5,000 times, and any subject's query traversed everybody's trees.
A grant is now visited once for each record, and a query traverses only the records whose index revoked one of its subject's grants.

## What stayed

The security window looks redundant. It stays because it is what a backup and a check replica have, it answers `--security` without opening 250,000 files, and its options are released.
