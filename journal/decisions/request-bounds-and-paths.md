# What a request asks for, and when its access ends

Each case below had a failing test on version 0.4.0, except the widened bundle, which was found by reading.

## Empty actions over gRPC

Protobuf encodes an empty list like an omitted one, which asked for the whole entitlement. Plain gRPC callers must now set `all_actions`. JSON and the Go SDK can tell the two apart, so their programs do not change.

| Option for the SDK | Problem |
|---|---|
| Send `all_actions`, and store it | A node of version 0.4.0 copies the unknown field into the audit chain, and its JSON export would omit it. |
| Send it, and let the server clear it | A retry that reaches an old node and a new one has two request hashes. |
| Send a header, and let the server clear the field of other callers | Chosen. The logged request is the same through every interface and version. |

The rule starts with format 5, so that clients of version 0.4.0 work during the rolling upgrade.
The first version missed the agent, whose SDK confirmed every forwarded request. It now forwards its caller's field or header. A node of version 0.4.0 that gets the field still logs it.

## A bundle that grows during its request

The console and `requests repeat` compared the entitlement with what the user had seen, and then wrote. An expected revision would miss an action set that grows, and refuse harmless updates.
`max_access` lists the parts instead, and apply compares them.

## Several paths to a group

A grant's path is fixed in the check index, so leaving one of two teams ended the access.

| Option | Problem |
|---|---|
| Alternatives in the check index | Not built. It changes every check's cascade, the agents' feed and the purge. |
| Issue a new grant at the removal | A revoke of the old ID would report success while the access goes on. |
| Explicit dependencies for every elevation | Removing one nested group would do unbounded work in a revocation. |
| Explicit dependencies only for a requester with several paths at its request | Built first. It missed the common case: a requester joins the second team later, and then leaves the first. |
| Explicit dependencies for up to about 1,000 requests through each group, and a fixed path for further ones | Chosen. A removal searches another path, or revokes by a derived write. |

At first, a remaining path had to last as long as the grant, or the grant was revoked. A derived write now shortens the grant to that path, also when an update removes a group from the entitlement.
Requested grants cannot be delegated, so no descendant needs the new end. Four other parts had assumed that an end only moves later:

- Version 0.4.0 ignores a renewal to an earlier end, so its agents would keep allowing. The feed has a new kind of change, which they refuse.
- A denial after the new end must wait for the release of the shortening, even if it names another grant.
- Sessions took every change of an end for an extension.
- The history checker accepted both a revocation and an allow beyond the remaining path. It now bounds the new end from both sides.

The limit of about 1,000 requests stays, because a removal is never refused and so must do bounded work.

Each request rewrites its group's shard of dependencies. These are three alternating runs of the state machine on a memory store, on a busy machine:

| Write | Format 4 | Format 5 |
|---|---|---|
| A request, with under 100 running through the group | 0.08 to 0.16 ms | 0.18 to 0.27 ms |
| A request, with 900 to 1,000 running | 0.07 to 0.11 ms | 0.62 to 0.92 ms |
| Deleting the group with 1,000 running | 0.06 to 0.21 ms | 29 to 39 ms |

Three readers had relied on the grant's fixed path, and now read the request's: the explanation of an ending, the console's count of the elevations that
a group's deletion ends, and a restore that lowers the floor. Existing tests caught only the first.

A pending request first searched another path when it was read, and accepted the longest if that was older than the request. A newer and longer path then hid a valid one, so the
state went from `REVOKED` back to `PENDING`. No search can show that there was no gap, because the check index has no removed memberships. Pending requests have dependencies too.

The history checker assumed a fixed path. It now requires that such an elevation survives while a path certainly lasts, and ends when certainly none remains. A mutant covers each direction.

## Ended shapes

Evicting revoked grants from the check index early would change the counts that a retry reports. A shape instead stores up to 16 grant IDs, and stops counting when none is live.
Checks still probe it until the purge, so the exemption is bounded: the worst case grows from 192 to 448 probes for one grantee. Scanning the grantee's grants at the limit would let any delegator repeat an unbounded scan.

## Counts after a clock outage

A revocation without a clock counted grants that had expired during the outage, and they were reclaimed before its retry window closed. Counting in apply would hold up a revocation, and
retaining records for longer changes every reader. The count now omits the grants that had expired by the operation ID's time, which are exactly those that can vanish within the window.
