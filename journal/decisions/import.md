# Import

## Problem

An import of millions of rows will be interrupted, and may be resumed days later by another admin. Operation IDs last an hour and belong to one caller. A duplicate grant is dangerous, because revoking the original then leaves the access in place.

## Idempotence

| Option | Verdict |
|---|---|
| Operation IDs derived from the rows | They need a recent timestamp, so they fail after an hour. |
| A local checkpoint file | Is not on the other machine, and cannot know the outcome of the batches in flight. |
| List the subject's grants before each row | One read per row, and two concurrent imports both find nothing. |
| A replicated key of file hash and row number | Correcting one row, or sorting the file, makes every row new. |
| A replicated key that the state machine derives from the grant's content | Chosen. |

The key can be deleted once the grant has expired, provided that the same row is then refused as expired. That holds only for an absolute expiry, so a TTL without `not_before` is refused. A flag for the TTL's start was rejected too, since another value in the second run duplicates everything. Keys start with the expiry, so one range delete reclaims them.

Content keys leave a gap. If an import stops before Bob's rows and Bob is then offboarded, resuming gives him access. The ordinary record of a subject's revocation does not help, because it is reclaimed with the grants that it revoked. So each row carries the latest expiry of its file, and until that horizon a subject's revocation leaves a mark. A cluster that never imports stores no marks.

## Measurements

All on a dev cluster that shared 12 cores with other work, at a load average near 90, so only the shares of CPU time transfer to other machines.

| Run of 1,000,000 rows | Created | Already imported | Time |
|---|---|---|---|
| Interrupted by SIGINT | 40,000 reported | 0 | 12 s |
| Resumed | 944,000 | 56,000 | 262 s |
| Repeated | 0 | 1,000,000 | 49 s |

The 16,000 rows that were in flight had taken effect without an answer. Every replica ended with exactly 1,000,000 grants.
At a load average of 43, 150,000 further rows took under 10 s. A dry run of 1,000,000 rows takes 2 s as CSV, 3 s as JSON Lines, and 9 s if no time is in RFC 3339 form.

The first version read three keys per row: the content key, the subject's mark and the horizon. In a follower's profile with a million grants, the import's bookkeeping was 62% and 65% of the apply time in two runs, and the last two reads alone 26% and 29%. Each transaction now reads the horizon once, and skips the marks if there are none. Those reads left the profile, and the bookkeeping was 54% in one run. What remains is the read of the content key. Throughput varied too much with the other load to compare: 10 s created 72,000 grants in one run of the first version, and all 150,000 in another.

Later runs imported 1,000,000 rows into a dev cluster with two cores for each replica, before and after [write-cost.md](../measurements/write-cost.md):

| Version | Created, s | Repeated, s |
|---|---|---|
| Before, with other work on the cores at times | 75, 72 | 59, 33 |
| After, likewise | 55, 227, 60, 96 | 166, 46, 28, 29 |
| After, with no other work seen on the cores | 44 | |

The spread follows the other work: the write window shrinks to the pace of the slowest replica. At 44 s an import makes 22,500 rows/s, where
plain grants made 39,000/s on the same cores. The read of the content key is 45% of apply, which explains the difference. I left it: an index of
those keys in memory would cost every replica for as long as the grants live.

## Input

`encoding/json` replaces invalid UTF-8 with U+FFFD, which would import a subject that the file does not name, so the importer uses `jsontext`.

123 mechanically altered copies of two sample files found four defects, now fixed: lines that end in CR alone and numbers with an exponent were refused, JSON Lines after a comment were reported as CSV without a header, and a JSON action with spaces around it was imported as typed. One ordinary form is still refused on purpose: an unknown column, because `revoked` or `parent` must not be ignored silently.

### Values with two readings

The first release judged each value alone, and granted whatever was a legal name. Each of these gave access that nobody meant to give.

| Input | Rejected option | Chosen |
|---|---|---|
| `2028020115`, which is Unix seconds in 2034 | Let the other rows decide: one typed row among real Unix times would still be misread. Refuse all Unix seconds without a flag: breaks every such file. | Refuse only digits that spell a plausible time, until `--unix-times`. No Unix time before May 2033 does. |
| `13/02/2030` and `02/14/2030` | Call the later row invalid: `--skip-invalid` would then trust the earlier one for no reason. | Refuse the file. |
| A row that starts with `#` | Skip it: `#general` in a first column of resources, or a ticket `#123`, would vanish. | Refuse it, unless it has too few values to be a grant. |
| `#N/A`, `NULL`, `nan` | One flag that turns the check off: a real resource `none` would let `#N/A` in. | Refuse, with an exception for each name. |
| A column without a name | Ignore it: it may hold `revoked`. | Ignore only digits, in leading columns. |

Looking for siblings found two more. Sorting a file's lines can put rows above the header, where they were dropped as titles. In concatenated files, a second header with swapped columns was one invalid row, and `--skip-invalid` then swapped subjects and resources below it.

163 altered copies of three samples found no misread. Four messages did not name the cause (a serial number, a total row, a header without `subject`, a code fence), and comments in JSON Lines were refused.
The new checks took a dry run of 1,000,000 rows from 1.4 s to 1.7, 1.9 and 1.8 s, in alternating runs.

### Expired rows

The end-to-end test found that expired rows were not skipped on a new cluster, whose time floor is 0 at first. The importer now uses the decision interval.
