# Reverse lookups

## Problem

"Who can do this" must list each subject once, with groups expanded, page by page, on any replica, and start within 10 ms at 3M grants.
A subject can have any number of grants and paths, and writes continue between pages.

## Listing each result once

| Option | Verdict |
|---|---|
| Sort by name, and resume after the last | Every page merges all covering grants and all subgroups: its cost follows the data, not the page. |
| Remember the results in the token or on the server | Unbounded, or tied to one replica. |
| List a subject only at the path that a check chooses now | Stateless. But if that path ends between pages, the choice can move to a position already passed, and the subject is missed. |
| **The same, as of the first page's log index and time, and confirmed by a check now** | Chosen. |

The index already answers as of old indexes, so the token needs only the index, the interval and a position. A forged token can change which
candidates are examined, but every result passes a current check. Old versions of action sets are kept for about a minute; a page that needs a
discarded one is refused. A renewal needs no old version, since it never makes valid what had ended.

A page waits only for the release of the records that it examined. Waiting for the applied index would add a wide-area round trip under any write load.

## Finding the grants

Trees from holders and patterns to grants in memory would cost every grant memory and load time. The store already has listings by subject and
by pattern, so lookups merge those and read everything else from the index. The cost is one seek for each pattern and expiry bucket.

| `BenchmarkLoad`, 3M grants on Pebble, mean of 300, one run on a busy machine | First page |
|---|---|
| `list-subjects`, seeking every prefix of a 4-segment path | 3.6 ms |
| `list-subjects`, skipping prefixes whose length no subtree grant has | 1.2 ms |
| `list-resources` | 1.2 ms |

That data has no subtree grants and no groups, so the second row is the best case for the skip.

Through the API, with writes running, at a load average of about 70 on 32 cores, as the median of five calls:

    grantd bench --workload operations --grants 30000 --groups 4000 --duration 12s --write-rate 100 --check-rate 200

| First page | gRPC | JSON |
|---|---|---|
| `list-subjects`, 20 results | 2.5 ms | 3.2 ms |
| `list-resources`, 100 results of a large subject | 4.4 ms | 3.9 ms |
| `list-subjects`, 100 results of the group at the top of a tree | 11.5 ms | 28 ms |
| `list-resources` of a subject in 1,000 groups | 10.1 ms | 21 ms |

The last two rows miss the target there, and have not been measured on an idle machine or at 3M grants. Making a check prefer a direct membership,
so that fewer candidates are passed over, changed neither them (11.0 and 7.8 ms) nor the check beyond the noise, and was not kept.
