# Reading the check index from another process

## Problem

Checks that share a heap and a scheduler with storage get its pauses. A process of their own needs the index, with the same answers, and
may be paused or killed at any instruction. It must not hold up apply.

## Options

| Design | Result |
|---|---|
| A second index, kept by the change feed | Not built. It doubles the memory and the apply work, and every report would wait for the copy. |
| One file for each chunk, passed as the index grows | Not built. A reader can meet a reference before the message that maps its chunk. |
| A growing file that readers map again | Not built. Every access would need a test for an unmapped chunk. |
| **One sparse file with fixed offsets** | Chosen. Each chunk and table has room for its largest size, 56 GiB of address space in all. |

The kernel charges an anonymous file by the page, so the size costs nothing under any overcommit setting. It does need `RLIMIT_AS` and
`RLIMIT_FSIZE` above 56 GiB, which is the default. Tables grow by linear hashing, so there is no outgrown table to return.
Subject revocations and suspensions were on the Go heap, and moved into the arena as copy-on-write B+ trees.

## Huge pages

Most hosts disable transparent huge pages for shared memory. `MADV_COLLAPSE` ignores that setting, so the writer requests each 2 MiB page
when its allocator reaches it. A second mapping then gets the same huge pages without a call of its own.

`BenchmarkDecide/typical` and `BenchmarkDecideShared`, 3M grants, three alternating runs on reserved cores of a shared AMD EPYC VM, in ns:

| Memory | Single check | Check in a batch |
|---|---|---|
| Private, before the change | 834, 860, 1,007 | 403, 473, 464 |
| Private, after it | 803, 1,005, 804 | 406, 429, 413 |
| Shared, small pages | 1,099, 1,474, 1,320 | 510, 707, 863 |
| **Shared, collapsed** | 931, 815, 833 | 388, 297, 481 |

| | Private | Shared |
|---|---|---|
| Growth of the resident set, one run | 407 MiB | 393 MiB |
| Adding 3M grants, one run | 5.1 s | 5.2 s |
| Loading a checkpoint from memory on two threads | 55, 46, 38 ms | 82, 69, 67 ms |

## A reader that stops

Readers of other processes have their own epoch counts. A paused one delays only the reuse of memory, and the writer zeroes the counts after
it has reaped a dead one. The blocks that were held back are then freed 2,048 at a time, so that no apply pays for all of them.

Readers also write caches. A cached revocation is one word. A cached scan is under a sequence lock, which a killed reader would keep for ever.
My first idea was to invalidate all scans, as a checkpoint's load does. That lets two live readers store to one cache at once. The lock now
names its owner's generation instead, and anyone may take it over from an earlier generation.

The test with a real second process fails within a second, in three of three runs, if the writer ignores the external counts.
