# Groups, action sets and wildcards in the check

## Problem

A check has to find a path of memberships to a covering grant, as of a log index that the writer has passed, without a lock or an
allocation. Its cost must not follow a group's size, and no write may visit a group's members. The targets for the `teams` workload
were a p99 within 1.2 times that of `polaris`, and 70% of its stream throughput. The first is met, and the second is not.

## Options

| Design | Why not |
|---|---|
| Expand each group's grant to its members | One grant or revoke is 100,000 writes. |
| Store each subject's transitive groups | Moving a group rewrites every member, and each entry needs versions and validities. |
| Intersect exact sorted sets: the subject's groups and the group's descendants | Every set must be versioned, and time makes them inexact anyway. |
| Walk up from the subject, and probe each group | It is the fallback. Measured: 20-60 µs at the median of 10 direct groups, 1-3 ms at 1,000. |
| **An unversioned superset prunes an exact search** | Chosen. |

Only the last two were built. A membership is a record like a grant, so revocation, suspension, renewal and reclamation needed no new code.
Each group has a 512-bit Bloom filter of the groups above it, through ended memberships too, so a revocation does not touch it. Each pattern
that groups hold has its one holder or a filter of them. The search follows a membership only where the two intersect.

It reads a membership only after it has found that the group leads to a matching grant. That makes `ChangedIndex` exact: a false positive of a
filter, or a change elsewhere in the subject's groups, delays no check. Edges are sorted by an unseeded hash of the group's name, so replicas
choose the same path whatever their history. Choosing the longest-lived path would mean finishing every search, so only a delegation does that.

## What each change gained

`BenchmarkDecideTeams`: 3M grants, 20,000 groups, uniform queries, per check in a batch. The machine was shared, so only figures in one row compare.

| Change | Case | Before | After |
|---|---|---|---|
| All action sets of a holder and pattern share one bucket; groups are probed only on the patterns that some group holds; shorter prefetches | Typical | 4.0-5.4 µs | 2.6-3.1 µs |
| A pattern has a filter of its actions | 20,000 groups hold the path, none for this action | 38-55 µs | 0.8-1.2 µs |

The three parts of the first row were not measured separately.

| Final design, at a load average of 110 on 32 cores | Per check |
|---|---|
| 100 hot grants | 1.3-1.8 µs |
| 20,000 groups hold the path, allowed | 2.4-3.5 µs |
| A subject in 1,000 groups, denied | 12-16 µs |
| 20,000 groups hold the path, and only a foreign one has the action | 20-40 µs; 0.9-3.4 ms for a subject in 1,000 groups |
| Admitting and applying the move of a group above 20,000 groups and 128,000 subjects | 10-23 ms, once |

## End to end

Three alternating runs on an idle 32-core machine: 200,000 grants, 3,000 groups, two cores a replica. Every answer was verified.

    grantd bench --workload teams --groups 3000 --grants 200000 --connections 1000 --shards 1 --duration 10s
    grantd bench --workload saturation --interface sdk --groups 3000 --grants 200000 --check-rate 400000 --duration 700ms

| | `polaris` | `teams` | Ratio of the medians |
|---|---|---|---|
| Check p99, ms | 1.66, 1.14, 1.10 | 1.28, 1.26, 1.17 | 1.11 |
| CPU per check, µs | 109, 101, 104 | 108, 111, 114 | 1.06 |
| Revoke p99, ms | 127, 135, 125 | 131, 130, 126 | 1.02 |
| Stream capacity, thousands a second | 749, 900, 1,152 | 376, 550, 449 | 0.50 |

On that traffic the index alone takes 1.3 µs against 0.3, which explains half of the 2 µs by which the capacities differ.
In a replica at 100,000 checks/s on a busy machine, it took 2.5 µs. Its profile is flat: no function has more than 7%.
A check through a group reads about four times as many cache lines, because it must first miss the subject's own patterns, and then find
the pattern, the group's chain and each membership. Not tried: letting a pattern's entry point straight at its only grant, and caching
decisions between writes.

## Wrong guesses

- A probe for each action set that a holder uses looked cheap, since the misses overlap. Prefetch instructions then took 29% of the profile.
- The generalization seemed free for checks without groups, and cost 30% on cached ones. Returning decisions through three layers and a key
  of five fields, which Go keeps in memory, were among the causes. After those and two shorter address computations, the ranges of the old
  and the new index overlap. At 3M grants it takes 419 MiB against 455, because a link shrank from 16 bytes to 8.
- The reference model first required a denial to name the newest ended grant. The index names each group's best grant, which is more useful: a
  removed member is told of the live grant and the ended membership.
