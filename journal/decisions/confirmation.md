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

## Cost

These are single runs of 8 to 10 s with 20,000 grants and 13,333 checks/s through the SDK at site a, whose two replicas had two cores each.
The machine was so busy that the generator's own p99 lateness was 1 to 8 ms, so only the CPU figures and the best medians mean much.

| Variant | Best p50, ms | CPU per check, µs |
|---|---|---|
| Five `continuous` voters | 0.21 | 86-100 |
| Six voters with one confirmer, through the dev cluster's proxy | 1.15 | 139 |
| Without a proxy within the site, which the benchmark now omits unless it must delay or block | 0.38 | 138-148 |
| Also with idle loops lent to the first thread | Not resolved | 134-135 |
| With a single event loop instead, which halves the peak throughput | 0.44 | 122 |

The rest is mostly two sends and two wake-ups for each round. [What a confirmation costs](confirmation-cost.md) has the later attempts.

| Change, in the simulator | Before | After |
|---|---|---|
| Reports wait at least 2 ms: share of the time in which a replica has not applied its confirmer's index, at 100 writes/s | Up to 2.7%, and 6.5% at a check replica | At most 0.5% |
| A fallback round goes to a quorum without confirmers: the slowest check after a confirmer's freeze, with a round trip of 75 ms | 123-126 ms | At most 95 ms |

## What the tests found

The counterpart of `TestNetworkStallMakesNoValidGrantUncertain` failed at first. A confirmed check that went on waiting was decided by a delayed quorum round,
with an upper bound 279 ms ahead. It now keeps the upper bound of its confirmation.

The limit of 150 ms on the hull masks several mutants in scenarios with a long freeze. Their tests use an image within its lease, or a constructed reply.

If the frozen confirmer was the leader, its partner waited for the election, about 1.2 s between continents. The other sites had applied the last entry by a pair commit,
which made it the barrier of every round, and only the leader could have told the partner. A follower of six voters now commits an entry that a voter reports as applied with the same hash.
That is a conditional commit whose quorum is already complete, so it reuses all of that code's conditions. The partner answers within a quorum round and 20 ms.
