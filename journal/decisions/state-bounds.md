# Bounding the state

## Problem

One holder of a delegable grant sent 40,000 delegations of the maximum size. At aa159ba all succeeded, every replica grew from 50 MiB to 1,251-1,337 MiB, and revoking
the parent freed nothing, because a grant was reclaimed only after its expiry. On 512 MiB disks all five replicas exited after 14,000.

## Counting usage

A refusal is a replicated outcome, so usage must be the same on every replica. But expired grants are deleted at each replica's own pace.

| Option | Verdict |
|---|---|
| A counter that reclamation decrements | Differs between replicas. |
| Make all reclamation deterministic | A read of every expired grant, 400 a second, for the few that are charged. |
| A token bucket | Bounds the rate and not the stock: a year-long grant costs as much as a one-minute one. |
| One key for each subject, with a usage for each expiry bucket (chosen) | The floor alone releases a bucket, with no work. A delegation costs one read and one write for each charged subject. |

Only the last was built. A delegation is also charged up its chain, or a holder could multiply its quota by passing the grant to other identities. With one limit for both, a single faulty
delegate would stop its delegator and all its siblings. Indirect usage therefore has its own bound, four times the quota, and is not compared when the subject itself delegates.

Root grants are exempt. One provisioning service may rightly issue all three million, so no default fits, and the reserves below bound it. Access requests already have a
token bucket of 144 a day. A renewal adds no grant but stores one in its outcome, so it is charged for the retry window.

## Purging revoked grants

A revoke changes one key, and descendants learn of it through the check index. So nothing says when a descendant ended, and deleting a revoked parent first would revive its children at the next restart.

| Option | Verdict |
|---|---|
| Define existence by the floor at the revocation, and delete at any pace | Every check needs a map from log index to time, and quotas still need a deterministic release. |
| The leader proposes what to delete | A new kind of entry, and a scan that restarts with each leader. |
| Each entry advances a replicated depth-first traversal (chosen) | Children go first. The position is a stack of at most 34 frames in the summary. |

Three things were not obvious:

- Scans do not see a transaction's own writes, so the result would depend on how entries are batched. An entry that purges now starts a transaction.
- A reader's snapshot can hold a grant that the shared index has just dropped, and the index calls an unknown grant "not revoked". Readers therefore also consult the IDs purged in the last minute or two.
- A revoke without a clock is stamped with a stale floor. When the clock returned it would be purged before its release, so a jump of the floor pauses the purge for a minute.

## Reserves

All replicas apply every entry, so a replica cannot protect itself by refusing only its own callers. Every peer message therefore carries a flag.

| Grants stop everywhere when | Verdict |
|---|---|
| Any node is short | One full disk would stop production, although any two nodes may fail. |
| The leader is short | Depends on who leads. |
| No reachable majority is healthy (chosen) | Exactly when losing the short nodes would stop revocations. |

The refusal happens before the proposal, so it is not replicated and needs no format. It is retryable, because the same operation may have succeeded earlier.

## Results

One caller sends 40,000 delegations with every field at its maximum and random, in JSON batches of 100 on four connections, to a dev cluster. Then a check, a revoke of the parent and
another check follow. One run each on an overloaded 32-core AMD EPYC VM, so no times are given. A small disk is a 512 MiB tmpfs for each replica.

| Build | Disk | Caller | Accepted | Refused | RSS, MiB | Data directory, MiB | Check and revoke |
|---|---|---|---|---|---|---|---|
| aa159ba | Large | No role | 40,000 | | 1,251-1,337 | 1,171 | Work |
| Now | Large | No role | 4,769 | 35,231 by the quota | 512-565 | 330 | Work |
| aa159ba | Small | No role | 14,000 | | All five exited | 512 | Fail |
| Now | Small | Admin, so the reserve alone | 5,900 | 34,100 by the reserve | 505-555 | 275 | Work |
| Now | Small | No role | 4,769 | 1,831 by the quota, 33,400 by the reserve | 473-515 | 253 | Work |

RSS still grows by 450 to 500 MiB from an idle 60, against a target of 256. Most of that is not this caller's grants: ordinary writes took a replica with 30,000 small grants to 449 MiB.
The last row was not expected. Refused writes still pass through the log, and on so small a disk that reached the reserve. Refusing them before the proposal would avoid it, but a retry of an
earlier success must still get its outcome. That was not built for quotas.

`BenchmarkPurge`, four rounds of 100,000 delegable grants on Pebble, on the same VM:

| Measure | Result |
|---|---|
| Computing the charge, from the CPU profile | 2 µs a delegation |
| Entries until the tree is purged | 2,344, or four minutes on an idle cluster |
| Time of such an entry | 2.4 to 3.3 ms; 3.7 to 11 ms in an earlier run |
| RSS after each round | 236, 277, 307 and 324 MiB |

That RSS includes Pebble's caches, so it does not show that the index reuses memory. `TestNewGrantsReuseTheMemoryOfRemovedOnes` does.

## Refused writes

The reserve never stops a revocation, so a caller without a role could fill the disk with refused ones.

| Option | Verdict |
|---|---|
| Authorize before the proposal | It needs a linearizable read, and a second copy of each write's rules. |
| Store no outcome beyond a quota | The log still grows, and the retry of a refused write could then succeed. |
| **A token bucket at each replica, charged by the results** | Chosen. Writes with an effect cost nothing. The refusal is retryable, so a retry still finds its outcome. |

One caller sent JSON batches of 5,000 revocations of a missing grant to one replica of a dev cluster for 20 s, once for each build:

| Build | Writes in the log | Refused before it | Growth of another replica's data directory | The caller's next real revoke |
|---|---|---|---|---|
| Without the limit | 395,000 | 0 | 37 MiB | Works |
| With it | 55,000 | 855,000 | 13 MiB | Works |

`QUOTA_EXCEEDED` is not charged: at 8 KiB a second, the 35,000 refused maximum-size delegations above would have hidden that reason behind `OVERLOADED` for half a day.
