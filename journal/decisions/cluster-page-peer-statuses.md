# The Cluster page collects the statuses of its peers

## Problem

The page inferred the other nodes' health from one status, with its own rules. It said "tolerates 2 more failures" after three witnesses had stepped together, and in a partial
partition that did not involve its own node. `doctor` named both causes, because it asks every node.

## Options

| Option | Verdict |
|---|---|
| More rules for one status | One status does not show the links between other nodes. |
| Add readiness and links to the peers' periodic messages | It adds to the protocol's traffic at all times, and each new rule would need another field. |
| Call the other nodes' API with the viewer's token | The dev sign-in has no token, and firewalls need not allow that port between nodes. |
| Fetch each status over the peer port on demand | Chosen. The page runs `doctor`'s rules, and its own rules for clocks are deleted. |

While a page is open, its replica makes one TLS connection to each reachable peer, at most twice a second. A peer of version 0.4.0 refuses it, and is shown as `status_unknown`.

## Tolerated failures

Healthy voters minus the quorum is wrong in a partial partition. With b1 and b2 cut off from c1, all five nodes serve, but the loss of a1 and a2 leaves no quorum.
The count is now the size of the smallest set of voters whose loss leaves no ready voter with a quorum of usable peers, less one. It is at most `FaultModel.GetMaxMissingCount`.
