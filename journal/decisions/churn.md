# Hours of churn

## Problem

A CI controller sends 10,000 writes a second, mostly delegations of 1 to 15 minutes to subjects that are used once. Each ended grant and each outcome stays for the retry window of an hour,
so the ended grants outnumber the live ones. An earlier benchmark showed that memory and disk level off, but its admin only delegated. With revokes, onward delegations and a caller without a role, five things did not:

| What | Cause |
|---|---|
| The quota stopped the controller at 45 delegations a second. | Its default is 250,000 stored delegations. |
| The purge of revoked grants fell behind. | A delegable grant took one step for each expiry bucket, about 30, and a write paid for two. |
| Quotas of single-use subjects accumulated. | One transaction a minute examined a few hundred. |
| Revocations of subjects accumulated. | A transaction reviewed one. |
| A shortage of memory lasted until a restart. | A freed block of the check index served only its own size, and no page was returned. |

`TestStateLevelsOffUnderJobChurn` runs seven simulated hours and compares the keys of each prefix in the fourth and the seventh. With the earlier purge and sweep, the grants rose from 11,957 to 16,997, and the purge's queue from 9,107 to 15,243.

## The quota

| Option | Verdict |
|---|---|
| A default of 60M | Any holder of a delegable grant could reach the reserves, which stop everyone's grants, and keep them there for as long as its parent lasts. |
| A larger default for issuers | An issuer can already grant without limit, but a controller should need only a delegable grant. |
| A limit on the rate | The right rate depends on the machines, and the stock is what fills them. |
| **What ends within an hour is exempt while the voters have spare capacity** | Chosen. |

Usage is stored by bucket, so the exemption needs no new record: a sum skips the near buckets, and a renewal moves its grant out of them. Each grant is exempt up to 1 KiB, so maximum-size delegations still meet the limit of 64 MiB.
A refusal is a replicated outcome, so the leader writes the capacity into each entry. Once it is scarce, a subject above its quota is refused and the others keep three more reserves to work in. The excess leaves by itself within about two hours.

The capacity follows a majority of the voters, like the reserves. One voter or check replica with less memory than the rest is therefore not protected from a controller, as it never was from an issuer.

## The purge

In format 5 one step passes all buckets without a dependent. An entry takes 8 such searches, and one for every two writes, which are a grant and its revocation. A search costs a seek in each bucket, unless the check index
knows that the grant's subject has never delegated. That knowledge differs between replicas, so it spares the seeks and changes no count. It is not used for a grant from before the last start, whose ended delegations may be listed but not loaded.

My first version charged a search three steps. `TestPurgeAndReclamationStayWithinTheBoundOfAnEntry` then found entries of 44,000 steps of work, against its bound of 30,720.

In `BenchmarkJobChurn` at 1,000 writes/s, the first ten minutes with a purge took 231 µs of apply for each write before, and 79 afterwards. Both ran once, beside other work and with up to half of the time stolen.
The purge's queue is now also read in one scan, where each revocation took a read and a scan.

## The index's memory

| Option | Verdict |
|---|---|
| Return a chunk of 32 MiB when it is empty | A few long-lived grants keep every chunk of a burst. |
| Move blocks together | Readers in other processes hold references without locks. |
| **Merge free neighbors, and return the pages inside a free run** | Chosen. |

Free runs have boundary tags, one bit for each word in a bitmap, and a list for each size class. Pages of 4 KiB are returned once they exceed 32 MiB and a sixteenth of the allocated memory, so a steady load keeps its huge pages.
The hash tables do not shrink. They take about 27 bytes for each grant of the peak, and are reused.

`BenchmarkDecideDuringReclaim` lets 2M of 2.2M grants expire at once, and times single checks through a second mapping. Two runs:

| Phase | Check p50, µs | Check p99, µs | Arena, MiB |
|---|---|---|---|
| All live | 1.4, 1.5 | 2.6, 2.4 | 338 |
| Expired | 1.1, 1.5 | 2.3, 2.6 | 338 |
| Reclaimed as fast as one thread can | 1.3, 1.5 | 3.5, 3.7 | |
| Afterwards | 1.2, 1.4 | 2.3, 2.5 | 154 |

A replica reclaims far more slowly: 256 grants for each transaction, and one for each write. The live grants need 31 of the 154 MiB. Most of the rest is free, in pages that they share.

## The steady state

`BenchmarkJobChurn -job-write-rate 5000` ran once on three cores, with its data on tmpfs. Its controller has no role and the built-in quota. Of its writes, 90% delegate and 10% revoke, and none was refused.

| Minute | Retained grants | RSS, MiB | Arena, MiB | State, MiB | Raft log, MiB | CPU for each write, µs | Of which apply |
|---|---|---|---|---|---|---|---|
| 20 | 5.40M | 1,530 | 881 | 1,102 | 99 | 45 | 23 |
| 40 | 10.80M | 2,634 | 1,763 | 2,063 | 184 | 51 | 21 |
| 60 | 16.20M | 3,600 | 2,640 | 3,069 | 265 | 54 | 25 |
| 70 | 18.11M | 4,187 | 2,958 | 3,424 | 293 | 76 | 27 |
| 80 | 18.46M | 4,278 | 3,024 | 3,579 | 298 | 101 | 47 |
| 90 | 18.46M | 4,204 | 3,034 | 3,679 | 301 | 93 | 36 |

The arena has 172 bytes for each grant, against 171 before any was freed, so merging wastes under 1%. The state varies with the compactions, and 90 minutes are too few to show its plateau. [An earlier run](write-path.md#hours-of-churn) of three hours does.

**At 30M live grants and 10,000 writes/s, I estimate 11.4 GiB of RSS.** That is 36.9M retained jobs at 219 bytes, of which 4.3M are live, and 25.7M other grants at 145 bytes.
It omits the check process and the larger caches of eight cores, so the margin to 12 GiB is small. The state would take about 12 GiB of disk. Nothing was run at that size.

In a profile of that run's deletions, reading each deleted grant for the digest took 28% of apply. The choice between those reads and a scan compared a bucket with all grants, although the scan covers only the bucket's IDs.
It now compares that range. With 3M other grants and 1,000 writes/s, those reads fell below 1% of the profile, and apply took 31 to 50 µs for each write during the deletions. I did not run the earlier choice on that workload.
