# Committing in pairs

## Problem

A [conditional commit](early-commit.md) needs the leader's site and one follower to be a quorum. Among six voters they are three of four, so every write again took a round trip for its commit.

## Options

| Option | Result |
|---|---|
| A follower commits once it, its partner and "the leader's site" have the entry | Not built. It assumes two voters in each site, and the follower would need the leader's membership. |
| Every voter sends its acknowledgement to all | Not built. It takes 20 more messages for each entry, against 8. |
| A field in the conditional commit that names a second voter | Rejected. A version that does not know the field would commit on three disks. |
| **A message of its own, for which the leader counts the quorum** | Chosen. Sites only select the partner, so a wrong or outdated site costs time alone. |

## Why it is safe

The leader sends a pair commit only if it would itself commit on the two acknowledgements. The follower then sees exactly those, so a quorum has the entry.

| Case | Rule | Mutant in `spec/paircommit.pml` |
|---|---|---|
| Either disk lacks the entry | Both acknowledgements are required. | `NO_PARTNER`, `NO_OWN_SYNC` |
| The partner is the leader, or has acknowledged already, as in any layout of sites | The leader counts a set of Raft IDs. | `PARTNER_COUNTS_TWICE` |
| The partner follows a later leader | The terms must be equal. | `PARTNER_OF_ANY_TERM` |
| The partner was restored, and has forgotten a vote | It has a new Raft ID, which the commit does not name. | `PARTNER_OF_ANY_RAFT_ID` |
| The leader's image has appended a second version | Both hashes must be the follower's. | `NO_PARTNER_HASH`, `NO_COMMIT_HASH` |
| The membership is joint | Each half needs a quorum, and no change may be unapplied. | `ONE_HALF` |

Any other image is harmless, because two quorums share two voters. A reduced membership has quorums of three, and uses only conditional commits.
The model has one index and two terms. A unit test covers the wait for an unapplied change.

## Each change, in the simulator

The table has the p99 from site c in ms, with a write every 8 ms. Each write also waits up to 24 ms for its entry.

| Cluster | Change | Write | Racing check | Check after the acknowledgement |
|---|---|---|---|---|
| Five voters at 30/42/75 ms | None | 107 | 37 | 0.6 |
| Six voters | Pair commits | 106 to 111 | 38 | 0.6 |
| Six voters at 85/170/230 ms | | 315 | 114 | 0.6 |
| Also eight or nine check replicas | A relay passes its commit on. | 453 | 172 | 38 |
| | Replies give them the leader's prediction. Those in its site had reported late. | 427 | 121 | 0.6 |
| | They take a voter's prediction of when all know of a release. | 430 | 121 | 0.6 |
| | A voter takes a check replica's distance for its relay's. It had assumed 0. | 322 | 121 | 0.8; at most 5 |
| | An acknowledgement allows 8 ms for the relays. | 330 | 122 | 0.5; at most 2 |

The fourth change for check replicas was measured only together with the third.
