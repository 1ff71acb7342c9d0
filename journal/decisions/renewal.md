# Renewal

## Problem

A controller that keeps a 15-minute grant alive had to issue a new one every few minutes. Each stayed in the state for an hour after its
end, the ID changed, and delegations from the old one could never be extended.

## In place, or a new grant

A new grant that replaces the old one needs no versions in the index. But it changes the ID that an operator is about to revoke: the revoke
would succeed, and the successor would work. So a renewal moves the end of the stored grant.

Listing keys are partitioned by a bucket that depends on the expiry and on the floor at creation, which was not stored. Leaving the old keys
would cost reclamation a read for every expired grant. Format 2 stores the bucket instead, in 6 bytes. For a grant of format 1, the first renewal
deletes the keys in every bucket that its expiry can have, at most about 20.

A renewal also stores its floor. If the floor is later lowered because all clocks were wrong, its `ttl` was counted from a wrong time, and the
restore ends that grant.

## A renewal that races the expiry

The leader accepts a renewal by its time at sequencing. A replica that has not yet applied it answers `EXPIRED` from the old end on, and
`ALLOWED` again afterwards.

| Option | Cost |
|---|---|
| An `EXPIRED` answer waits until the floor rules out a renewal | Every check of a grant that has just expired waits for a tick, or for an election. That harms all callers, most of which never renew. |
| Answer `VALIDITY_UNCERTAIN` until then | Still a gap, and it changes an answer of the first release. |
| Two entries: announce the renewal, and apply it after the release, so that only announced grants wait | Closes the gap. It doubles a renewal's latency and adds a kind of wait to the replica and the agent. Not built. |
| Refuse a renewal in the last 500 ms | Chosen. A write takes about 115 ms, so only a fault opens a gap. A second would refuse a 2 s grant that is renewed at half of its lifetime. |

The simulator renews grants of at most 5 s at random times under continuous faults. In 600 seeds, a check saw such a gap for 3 of 3,876
renewals. The result then equals that of a new grant from the same caller: it was authorized to issue one, no revocation is undone, and
delegations keep their own ends. The gap [was closed later](../bugs/delayed-renewal-follows-expiry.md), by combining the first option with the margin.
