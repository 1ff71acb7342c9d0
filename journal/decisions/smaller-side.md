# Bounding the index's work for groups

## Problem

A denial cost the groups that the subject reaches times their shapes of `*`, up to 645 ms. A membership write walked every ended membership of
its member, and a nesting every descendant group. One caller without a role could so stop all checks or all writes. Besides, an ordinary check
in `teams` cost over three times one in `polaris`.

No result was allowed to change. Apply stores the path that a delegation chooses, and the pages of a lookup rely on every replica naming the same
grant. So the result stays that of a depth-first search in the order of the edges, and only the pruning is new.

## Checks

| Option | Result |
|---|---|
| A Bloom filter of each pattern's holders | The earlier design. It is full at about a hundred holders, and knows nothing of action sets or revocations. |
| Trees of the grants of all groups, by pattern and by action | Chosen. An action set is ruled out once for all holders, and the cached scans skip ended grants. |
| A trie with a node before each run of wildcards | Chosen. Shapes that leave the path early cost nothing more. |
| Choosing the side by stored sizes | Not built. A count of descendants costs a write every ancestor. |
| Alternating both sides with doubling limits | Chosen. It needs no sizes, and wastes a constant factor. |
| A closure that readers compute and any nesting invalidates | Not built. One caller's nestings would slow everyone's checks. |
| A cache of allowed queries | Not built. I estimated 54% hits and 0.8 µs on `teams`, for a second path that can allow. |

What remains is counted in steps. A query that passes 1,024 is abandoned or yields. It unwinds by a panic, so that no caller has to test a flag
before it trusts or caches a partial scan.

## Writes

| Cost | Change |
|---|---|
| Copying a member's list of groups, or an action set's history | Copy-on-write B+ trees |
| Listing live memberships among ended ones | The cached scans of checks; a mask of ended items in each node of edges |
| Adding a new ancestor to the filter of every descendant | A queue that later writes work off. Until then the new ancestors are flagged, and checks for their grants do not prune. |
| Measuring the height below a group | An upper bound in each group and tree node, lowered only when it would refuse a write |
| The same path for each delegation of a batch | The last expensive path is kept until a membership or the log index changes. |

One global filter of the ancestors in transit would have been simpler than flags, but one caller can fill it and so end the pruning for all.

## Worst cases

`BenchmarkWorstCase`, as the range of three alternating runs on an AMD EPYC VM with a load average of 30 to 60. Only figures in one row compare.

| Case | Before | After |
|---|---|---|
| The subject's 20,000 groups hold the path, for another action | 13-14 ms | 0.37-0.48 µs |
| They have 64,000 revoked grants of 16 covering shapes | 154-206 ms | 26-35 µs |
| The same with 4,096 covering shapes | 71-76 ms | 46-72 ms |
| 20,000 other groups hold the path | 3.9-6.4 ms | 5.2-6.6 ms |
| Joining a group after 50,000 ended memberships of it | 0.97-0.99 ms | 3.5-3.8 µs |
| Joining a group after leaving 20,000 | 0.41-0.55 ms | 16-17 µs |
| Nesting a group that has 20,000 descendants | 3.0-7.5 ms | 6.1-6.8 µs |
| Nesting a group below 20,000 ancestors | 8.6-9.2 ms | 2.4-3.1 ms |
| The path of a delegation by a member of 4,096 groups, in batches of 1,000 | 0.35-0.55 ms | 0.9-1.1 µs |
| The same, alone in its log entry | 0.35-0.54 ms | 0.50-0.54 ms |

The four rows that still take half a millisecond or more are the worst that I could build. Deciding whether two large sets of groups intersect, or whether a nesting closes a cycle,
has no known algorithm that is fast for both writes and queries. These cases are therefore counted, so that their caller can be charged.

## The ordinary check

One process held the earlier and the new index, each with the load generator's 3M grants, and gave both the same million Zipf-distributed checks in alternating
slices. The seed was one that I had not tuned on. Every decision was equal. The figures are thread CPU time in ns, for three passes on the same busy machine.

| | `polaris`, before | After | `teams`, before | After |
|---|---|---|---|---|
| In a batch | 567, 427, 437 | 546, 408, 425 | 1,666, 1,637, 1,532 | 1,695, 1,659, 1,582 |
| Single | 696, 654, 723 | 667, 642, 720 | 2,021, 2,020, 2,050 | 2,208, 2,152, 2,232 |
| Only allows, in a batch | 425, 454, 433 | 402, 445, 418 | 1,456, 1,537, 1,372 | 1,481, 1,551, 1,426 |
| Only denials, in a batch | 299, 326, 347 | 288, 324, 332 | 1,494, 1,495, 1,485 | 1,449, 1,462, 1,484 |
| Memory, MiB | 413 | 413 | 665 | 630 |

**Roofline.** Counted from the layout, a `polaris` check touches 6 or 7 cache lines. In `teams`, a check that the subject's own grant allows
touches about 9, one through a group without subgroups 17, and one through another group about 30. A miss takes 185 ns, so with ten in flight the mean of
about 17 lines needs 0.3 µs. But 100 hot grants, with no miss at all, already took 0.9 to 1.0 µs on a busy machine. The check is bound by instructions: it takes
15.5 steps against 2.4, and its profile is flat. **The aim of a much cheaper ordinary check was missed.**

| Change, in this order | Time over the earlier index's, in a batch | Single |
|---|---|---|
| The new search | 1.05-1.11 | 1.13 |
| A probe that its prefetch has ruled out is not repeated; shorter prefetches | 1.01-1.05 | 1.12-1.15 |
| A path and its subtree share a bucket | 0.99-1.00 | 1.09-1.13 |
| A single check starts with the path's side | 0.99-1.02 | 1.04-1.07 |

## What it costs elsewhere

A denial can wait for a write that does not change it, where a search has skipped ended records without reading them. That takes a revocation on the same
pattern and action, the removal of a subgroup below a holder, or the removal of a member that has over 128 groups. The removal of the action from a covering
grant's action set counts too, whoever holds the grant. An allow waits as before.

## Wrong guesses

- I expected the pattern's entry that points straight at its grant to speed up the ordinary check, since it saves two dependent misses. Batches hid those already.
- The first version was 20 times slower than the earlier index where both sides are large, and 4 times for single delegations. The failed attempts took twice the search's own steps,
  large state tables were allocated each time, and memberships were read for groups that lead nowhere. These were fixed together.
  Prefetching the memberships of a long list then took that denial from 9-12 ms to 5-7, and the nesting below 20,000 ancestors from 5-7 ms to 2-3.
- A descent first walked the tree of a group's memberships. The property test then found a denial of 50,159 steps after one subgroup was added and removed
  again and again. Each group now also lists its distinct subgroups.
