# Archives in object storage

## Problem

At 10,000 writes/s the audit archive grows by about 60 GB a day on every voter, and `backup follow` kept a further copy on one more disk. Nothing could search or verify a copy without a cluster, and a restore could end at an index but not at a time.

## Who uploads

| Option | Verdict |
|---|---|
| Each voter | Six copies, credentials on every voter, and segment boundaries that differ between voters. |
| The leader | Needs a handover of the position, and spends the processor that sequences writes. |
| `backup follow`, straight to the bucket | An outage would need its own buffer. |
| **`backup follow`, from its directory** | Chosen. The directory is the buffer, and the bucket has the same layout, so one reader over `fs.FS` serves both. No replica has code that can wait for the storage. |

## The log file that still grows

| Option | Verdict, by arithmetic |
|---|---|
| Upload it when it closes | Loses up to 8 MiB or an hour. |
| Upload it whole each second | 4 MiB/s on average for 17 KB/s of log, and a bucket with versions keeps them all. |
| One object each second | 86,400 objects a day, and the search for a chain is quadratic in them. |
| **Parts, replaced by the whole file** | Chosen. At most 3,600 parts exist. A part is a valid archive file, because segments are self-contained. |

## Failures

- The follower reports an index to a voter only after a restore from the bucket reaches it. Any failure or stall therefore stops the copied index, so the existing alert fires, and the command needs no metrics port. A flag that only a failed upload set had missed stalls and refused prefixes.
- A backup of several GB takes minutes to upload, while only the new generation's log grows. The log therefore has its own goroutine, and a restore reads the logs of later generations that have no backup yet.
- A new directory would have overwritten `generation-00000001`. It now continues the bucket's numbers and its last audit segment, after comparing the history. A directory that was superseded notices that at its start or its next generation.
- A restore to a time requires the first entry after that time. Without it, a gap would have ended the state early and silently.

## The library

minio-go, because it is a single small dependency. The AWS SDK was not tried. Two things failed in the tests:

- A backup read through `minio.Object` with `ReadAt`, `Seek` and `Read` had a wrong digest. `remoteFile` now sends its own range requests.
- Parallel downloads of audit segments shared the temporary name of `durable.WriteFile`.

## Limits

A search reads every segment's header first, 16 at a time, and then each filter in turn. An index object would remove that cost for archives of 100,000 segments.
