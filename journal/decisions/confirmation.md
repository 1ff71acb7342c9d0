# Confirmation within the site

## Problem

A `may-freeze` machine cannot trust its lease, so every check took a quorum round of 35 to 48 ms, against 0.7 ms under `continuous`.
Every grant waited for such a round too. [The protocol](../../docs/contributing/protocol.md#confirmation) has the rules that replace those rounds.

## Why it is safe

Of the replica and its confirmers, one machine is not faulty. That machine held a running lease at an instant between the call's arrival and its answer.

- **Checks.** Its read index therefore covers every write that was released before the arrival, and the check reads at or above it. The answer still waits
  for the release of its last change, so no later check contradicts it. The hull of the intervals contains that instant. A faulty machine can only raise the index or widen the hull.
- **Changes of the membership.** A read index is at least the index of the membership whose quorum granted the lease, and the replica must have applied it.
  A reply therefore needs no index of the membership. `spec/resize.pml` checks that case.
- **Reads and sessions.** A read uses the applied state, which is at or above the confirmed index, and the same hull. A session's lease rests only on such a read and on its client's clock.
- **Writes.** A freeze lowers both bounds of the leader's interval. A lower bound that is too low is still true, so the floor is safe. The entry takes the higher of the two upper bounds.
  Its signed evidence still overlaps that interval, which is all that an audit verifies.
- **Data loss.** An accepted data loss can reuse indexes, so a reply names its history.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where is a zone stored? | In the node's own configuration, like `host_clock`. It states the zone in the handshake. Declaring zones later takes one restart each, and no format. | In the trust record. An image would judge zones by an old copy, and a change would need a rule of its own. |
| Transport | TCP on the peer port. The handshake, key changes, firewalls and the dev cluster's faults already cover it. | UDP. A prototype measured no difference, and it needs new firewall rules. A lost TCP segment costs another confirmer or quorum rounds until it is repeated. |
| Authentication | An HMAC under a key that is exported from the handshake | TLS records, whose state cannot move to the check process. That process would need the peer key and the node list. |
| Who answers? | The event loop of the check process, from the shared view | The replica, which shares its scheduler and heap with storage |
| Nonce | 64 bits from `entropy.Source`. Quorum rounds now repeat all 64 bits too. | A hash of each check's TLS secrets and sequence number, which every transport and adapter would have to supply |
| Where is a reply kept? | In the call's `Wait`, which holds no address and so travels with a forwarded check | In the view, which only the replica's thread writes |

## What the tests found

The counterpart of `TestNetworkStallMakesNoValidGrantUncertain` failed at first. A confirmed check that went on waiting was decided by a delayed quorum round,
with an upper bound 279 ms ahead. It now keeps the upper bound of its confirmation.

The limit of 150 ms on the hull masks several mutants in scenarios with a long freeze. Their tests use an image within its lease, or a constructed reply.
