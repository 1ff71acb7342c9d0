# The latency of every operation

## Problem

The main workloads time only checks, grants and revokes, and only through the fast interfaces. `grantd bench --workload operations` times every other call too, through gRPC, JSON, the SDK and the CLI, one call at a time at replica a1, and verifies each response. It keeps 400 writes/s running in the background, because a read can only wait for a release while something is unreleased.

The large subject holds one grant in 16: about 60 of 1,000 and about 190,000 of 3M.

The runs below shared 12 unpinned cores with other work. Each figure is the median of 5 to 10 calls, or of 1 or 2 for writes and complete listings. Differences under a few milliseconds, or under a factor of two for the slow rows, are noise.

## First measurement

Milliseconds through gRPC / JSON / SDK / CLI.

| Operation | 1,000 grants | 3M grants |
|---|---|---|
| Grant | 117 / 112 / 118 / 131 | 118 / 114 / 114 / 133 |
| Delegate, revoke, revoke-subject, add-role, remove-role, batch of 100 | 111 to 128; CLI 133 to 156 | 109 to 118; CLI 129 to 139 |
| Check | 1.0 / 1.0 / 0.3 / 26 | 0.4 / 0.7 / 0.3 / 20 |
| Check, large subject | 0.5 / 0.6 / 0.3 / 28 | 0.4 / 0.5 / 0.2 / 22 |
| Check, quorum | 36 / 35 / 34 / 62 | 34 / 35 / 34 / 51 |
| Batch of 100 checks | 1.9 / 3.6 / 1.8 / none | 0.7 / 1.6 / 0.7 / none |
| Get | 0.7 / 0.5 / 0.7 / 26 | 0.6 / 0.8 / 0.4 / 25 |
| List roles | 0.4 / 2.4 / 1.3 / 32 | 0.9 / 1.3 / 0.5 / 29 |
| Status | 0.5 / 1.3 / 0.6 / 35 | 0.5 / 0.5 / 0.3 / 31 |
| **Explain** | 46 / 50 / 50 / 75 | 47 / 44 / 44 / 65 |
| **Explain, large subject** | 46 / 48 / 45 / 68 | 184 / 176 / 178 / 199 |
| **List 20 by subject** (by resource and by parent alike) | 47 / 48 / 46 / 72 | 49 / 48 / 44 / 71 |
| **List large subject, first 100** | 47 / 48 / 43 / none | 50 / 50 / 45 / none |
| **List large subject, all pages** | 48 / 75 / 53 / 99 | 9,044 / 13,894 / 7,143 / 12,714 |
| **List large subject and one resource** | 42 / 47 / 46 / 87 | 7,209 / 8,520 / 6,750 / 8,520 |

Writes, checks and gets depend on neither the size nor the interface. The CLI adds about 20 ms to start a process and connect.

## Gap 1: lists and explanations waited for unrelated writes

They reported the latest applied index, so they waited for its release: 45 ms under any write load. A get already waited only for its own grant. Now each query tracks the highest index that created or revoked a grant that it examined, and waits for that.

A grant that a list omits because it is revoked must count too. Otherwise a list could reveal a revocation while another replica still allows. Expiry needs no release, since the floor of a committed entry is in the past. As a consequence, two replicas can disagree for a moment on whether to list a grant whose `expires_at` has passed.

## Gap 2: a large subject was scanned

Explain read the subject's oldest 10,000 grants and gave up, so it was slow and also missed candidates. A list by subject and resource read all 190,000 to return one.

| Option | Outcome |
|---|---|
| Always use the resource listings | Moves the problem to a popular resource. Not built. |
| A listing by subject and resource | A further random insert for every grant, to serve rare queries. Not built. |
| The check index | It is keyed by action, and an explanation also shows grants with other actions. Not built. |
| Read IDs, not grants, from both listings, and use a short one | Chosen. Explain tries both at 256 IDs and then at 10,000. |

The same change replaced the merge of the expiry buckets. It had read up to 256 IDs from every bucket to yield 256 in all, and now keeps a cursor per bucket.

## What each fix gained

One cluster with 3M grants, restarted with each version. Milliseconds through gRPC. The middle run was the most disturbed: a plain check took 6.5 ms in it, against 0.4 and 0.6 in the others.

| Operation | Before | Fix 1 | Fixes 1 and 2 |
|---|---|---|---|
| Explain | 47 | 10 | 2.1 |
| Explain, large subject | 184 | 852 | 3.4 |
| List 20 by subject | 49 | 3.9 | 1.9 |
| List 20 by resource | 49 | 5.1 | 1.9 |
| List 20 by parent | 44 | 4.5 | 1.7 |
| List large subject, first 100 | 50 | 10 | 3.1 |
| List large subject and one resource | 7,209 | 7,078 | 3.8 |
| List large subject, all pages | 9,044 | 11,272 | 2,654 |

The last row is not an established gain. Later in the same run, with the cores busy again, it took 9.3 s through JSON, 7.5 s through the SDK and 22 s through the CLI.

## Gap 3: a complete listing

Each grant was a point read, which opens its table and index again. A page now seeks through one iterator. On an idle machine with 1M grants, of which
the subject holds 62,000, in milliseconds through gRPC / JSON / SDK / CLI, one call each:

| Reads | All pages |
|---|---|
| Point reads | 942 / 2,490 / 1,081 / 2,621 |
| One iterator | 606 / 1,966 / 508 / 2,032 |

That left protojson as the larger part of JSON and the CLI, so grants got an encoder without reflection. It was measured only at 3M grants, where
three runs took 2.6 to 2.9 s / 5.0 to 5.4 s / 2.0 to 2.8 s / 4.0 to 4.9 s. Per grant that is 27 µs instead of 32 through JSON, and 23 instead of 33 through
the CLI. Both include the benchmark's own protojson decoding. The encoder was later removed: 85 lines that had to follow every new field
saved 5 µs of 32 per grant, in runs of different sizes.

## Remaining

- A complete listing still costs 10 to 15 µs per grant. It decompresses every block that holds one of them, and in a profile 45% went to finding
  the expiry buckets and their cursors again for each page.
- A large subject on a resource that is also popular is still scanned, up to 10,000 grants per call.
- The CLI cannot stop after one page and has no batch check.
