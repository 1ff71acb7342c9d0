# Bounding the cost of a check

## Problem

One caller without a role could stop a replica in two ways. 100,000 short validities in random order on one key defeated the
[saved scans](check-index.md#long-chains): a saved prefix holds only until any of its grants starts, so most checks read the whole chain.
And 128 grants on the prefixes of a 2 KB path made each check hash every prefix four times. `*` segments add a third: 2^64 patterns can cover one path.

## Long chains

| Option | Verdict |
|---|---|
| Refuse more than a few live grants on a key | A service that grants a day's access every minute is legitimate, and a delegator could fill someone else's key. Old data would stay slow. |
| An interval tree that the writer maintains | A revocation of an ancestor ends any number of grants without the writer visiting them. |
| **A tree of 16-way nodes, each caching its scan with the conditions under which that holds** | Chosen. A start, an expiry or a revocation invalidates one path, and nothing can be evicted. |

| Case, both versions at the same time on a shared machine | List with saved scans | Tree |
|---|---|---|
| 100,000 validities of 1 ms in random order (`BenchmarkShortWindows`) | 659 µs | 0.9 µs |
| The first check of that key | 4.5 ms | 3.4 ms |
| 300,000 revoked grants on one key | 0.36 µs | 0.24-0.30 µs |
| Grant, revoke and two checks on one key | 3.8 µs | 4.7 µs |
| Adding a grant of 64 actions to long chains, CPU time | 12 µs | 17-19 µs |

The first tree copied the whole path for each edit, which invalidated the caches for free, and took 25-26 µs in the last row. Now only a node
whose number of children changes is copied, and those above it count their edits.

The bound is amortized, not fixed: the first check after a mass change reads each affected grant once. A caller pays for that with one write a
grant, and its quota limits the grants. A fixed bound would need the writer to do that work at the revocation, which is worse.

## Prefixes

A path has at most 66 covering patterns without wildcards. Hashing each once, and not prefetching beyond six, took the worst case from 46-65 µs
to 21-28 µs, for a query of 2 KB. Admission charges that time to the caller.

## Wildcards

A holder has a list of its patterns' shapes, and a check probes once for each that fits.

| Limit | Verdict |
|---|---|
| Static: 4 wildcards in 12 segments | Stateless, but it refuses real resource names, and still allows 2,380 shapes. |
| Counted in the index | Replicas reclaim at different moments, so they would refuse different writes. |
| **Counted in the store: 64 a holder, and 128 for root grants** | Chosen. One point read for each grant with a wildcard. |

A revocation does not free a shape, because checks keep probing for the revoked grant to answer `REVOKED`. With those limits alone, one delegator could use up
the 64 shapes of another subject, and a scoped issuer all 128: on a dev cluster, one batch of an issuer blocked an admin's grant outside its scope.
Each shape now names the issuer of its longest grant, and a caller without the admin role may add none beyond 16 for one holder. Naming the first issuer instead would let
another caller keep that issuer's shapes counted. Four delegators together can still use up the 64.

## What remains

If about a hundred groups or more hold one pattern, its filter prunes nothing, and a denial visits all the subject's groups:
[1-3 ms at 1,000 direct groups](group-checks.md). Only group administrators can give a subject that many.
