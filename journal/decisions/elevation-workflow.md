# Bundles, stored groups, updates and extensions

An entitlement had one resource and never changed. SSH, a database and kubectl took three approvals; adding an approver meant revoking the
entitlement, which cut off running work; a requester who left a team kept the access. The constraint was to fix these without touching the
check index, so that checks, lookups and the agents' feed need no new case. No line of the index or the feed changed.

## Bundles

| Option | Cost | Verdict |
|---|---|---|
| One grant with several patterns | A new layout in the index, and a feed that filters parts of a record by scope | Rejected |
| A hidden parent for each request | One more record and one more level for every elevation; the root would no longer be the grant's parent, which listings and explanations rely on | Rejected |
| One ordinary grant for each resource | A write needs several IDs; a revocation writes up to 16 marks | Chosen |

An ID is a position in a log entry, so a write now takes one position for each record. A watch gets one event for each grant. A single event
with a list would have been smaller, but an existing consumer that matches `grant_id` would have missed the other grants and kept their sessions open.

Revoking one grant revokes all. Otherwise an approver who revokes the one `grant_id` that a request shows would leave two systems open.

An entitlement's root holds its action sets, and bounds every grant below it. With several resources the root would need the union of their
actions, so taking `read` out of a set would remove nothing while another resource lists `read`. Bundles therefore refuse action sets. One root for each resource would lift that.

## Stored groups

A grant records the memberships that made its requester eligible, as a delegation from a group's grant does. The first guess was that this suffices.
It does not: deleting a group revokes what the group holds and none of its members' memberships, and an elevation has no grant of the group as its parent.

| Option | Verdict |
|---|---|
| Refuse to delete a group that an entitlement names | A revocation must not be refused, and an update can drop the name while access runs |
| Revoke each elevation at the deletion | Unbounded work in apply |
| A hidden anchor for each group, last on the path | Chosen: one record, created by the first elevation, and one mark |

A pending request also records its path, instead of searching for one at the approval. With a search, leaving and rejoining would turn a `REVOKED` request `PENDING` again.

## Updates

An update replaces the definition and touches no grant. For pending requests there were three options. Ending all of them defeats the purpose,
since one adds an approver because a request is waiting. Judging each again at its approval needs the requester's credential groups, which are
not stored, and leaves requests in the queue that nobody can approve. The chosen rule compares the two definitions once: if anything was removed,
`narrowed_revision` rises, and older pending requests are `REVOKED` when read. That is coarse, and `requests repeat` makes it cheap.

Two consequences were easy to miss. A revoked root is reclaimed `max_ttl` later, which after a lowered `max_ttl` precedes the end of its grants;
a narrowed entitlement's root now stays for the highest possible `max_ttl`. And a narrowing removes authority without being a revocation, so a restore
would undo it; `replay-audit` revokes such an entitlement.

## Extensions

| Option | Problem |
|---|---|
| A second, overlapping grant | Releasing one request leaves the other's access |
| New grants, and the old ones revoked in the same write | Watchers see a revocation, and close sessions |
| Renew the grants, and move them to the new request | Chosen. A release of the old request must follow the grant to the new one. |

The new end is `ttl` from the approval, not from the old end, so access never reaches further ahead than `max_ttl`. A pending extension times out
500 ms before the access ends, which is the margin of any renewal, so an approval never has to choose between renewing and creating.

## Verification

The simulator's `-bundles` workload sends these writes under faults, and the history checker holds every check between the links that certainly
and those that possibly exist. Its first sweep reported 33 grants beyond their entitlement in 120 seeds. The one examined was the checker's error: it compared
patterns without `*` segments, and a repeated request for `a/logs` is within an updated `*/logs`.
With that fixed, 240 seeds pass, with 7,979 bundles, 478 extensions, 4,897 updates and 868,450 checks on the graph. The workload catches both
mutants: an elevation without its path, and a release of only the first grant.
