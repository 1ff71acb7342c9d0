# Storing groups, action sets and issuers

## Problem

A grant to a team did nothing for its members, and changing what "viewer" means took reissuing every grant. The promises had to hold for
the new links too, a change to a group of 100,000 could not stall apply, and no data of the first release could gain access.

## A membership is a stored grant

| Option | Consequence |
|---|---|
| Copy a group's grant to each member | 100,000 writes for one grant, and again for each nesting |
| A list of members in the group's value | Each change rewrites megabytes |
| A new kind of record | Expiry, reclamation, loading, subject revocation, the suspension after a data loss and the lowering of the floor, all written twice |
| A grant with `member_of` in place of a resource | Chosen. All of those apply unchanged. The queries on grants must filter memberships out. |

A group holds grants under the subject `0x01` + name, which no request can spell. Deleting a group is the existing revocation of a subject.
It leaves the memberships into the group in place, since they lead nowhere, and that is one reason why a name is never used again.

Median time in `Apply` on Pebble, in µs, over three runs of 500 on a heavily loaded machine (`BenchmarkGroupChanges`):

| Write | 1,000 members | 100,000 members | Through JSON, 100,000 members |
|---|---|---|---|
| Revoke of a plain grant | 22-26 | 18-29 | 114.6 ms |
| Revoke of the group's grant | 23-26 | 18-30 | 114.2 ms |
| Remove a member | 33-39 | 27-46 | 114.2 ms |
| Put the group into another | 37-46 | 30-54 | 114.3 ms |
| Take it out | 36-47 | 28-50 | 114.5 ms |
| Renew | 31-36 | 24-40 | |

The last column is the median of 30 calls on a dev cluster with its default delays between sites. Importing the 100,000 members took 5.7 s.

## An upgrade widens nothing

The first plan was that `*` is a wildcard in every write applied under format 2. But the first release accepts `a/*/x` as a literal, and
its proposal can wait at the leader while the format rises. So the replica that validates a write states its format in the proposal, and
the stored grant has a flag.

Refusing new fields in apply is not enough either. An old follower would ignore `action_sets` and create the grant that a new one refuses.
The server therefore refuses them before it proposes. It confirms that refusal with a linearizable read, because a replica with an empty
disk also believes that the format is 1, and the error is one that clients do not retry.

## Ways to keep access that had to be closed

| Way | Rule |
|---|---|
| An issuer schedules grants with a future `not_before`, one `max_ttl` after another | `max_ttl` counts from the present. |
| An issuer creates an entitlement for itself, and uses it after its role is removed | The entitlement records the binding, and works only while that covers it. |
| A group's administrator nests a group that others control | Nesting needs an administrator of both. |
| A restore undoes a `put-action-set` that removed an action. It is no revocation, so it would not be repeated, and repeating it could add actions. | The audit event lists what was removed, and the replay sends `remove-actions`. |
| A restore undoes a lower `max_ttl` | Lowering it takes a removal of the scope. |
| A resumed import adds a member that was removed | The removal leaves an import block, as a subject's revocation does. |

## Verification

The history checker infers which write with an unknown outcome each answer shows. With several paths, one answer can depend on many such
writes, and inference becomes a search. Access only grows with links, so the checker evaluates two graphs instead: the links that certainly
hold at an index, and those that may. An allow must be possible in the second, and a denial in the first. Retrying unknown writes makes them
equal, except for writes that share a log entry. It does not tell `REVOKED` from `EXPIRED`; the index's reference model does.

Seeds 100 to 699 of the simulator passed with this workload: 2.1 million checks on the graph and 219,000 writes to it. Nine mutants were
each caught within three seeds. Four stay in the suite, because each costs a build. The others ended only one of several memberships, let
a delegation or a renewal outlast its bound, loaded no action sets, and allowed before a membership's release.

Apply reads paths and cycles from the check index, so a layout that depends on restarts would make replicas diverge. A test applies 8,000 random
writes one at a time, and again in batches with a restart before each, and compares every result.

The test of cascades also found an older bug: a subject's history lacked the delegations that a suspension had ended.
