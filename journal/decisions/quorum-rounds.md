# Cheap quorum rounds

## Problem

Under `may-freeze` without a VMClock device, every check takes a quorum round, and up to 98% of the reference load failed. The check process accepted only leases, and
forwarded every message to the replica through `net/rpc` and gob. That took 47% of the replica's profile, and the decision 3%.

## Design

- `freshness.Proof` is the one proof type, for leases, quorum rounds and subleases. `View.tryChecks` is the one attempt, in both processes.
  The type was first in package `check`, which made `localcheck` link Raft.
- `waiters.Set` is the one waiting path. Each process has one. The replica signals a new view with one byte, and the check process requests rounds in shared memory.
- Forwarding remains for expensive checks, and for a caller whose rights the check process lacks. The replica makes one attempt and returns its `Wait`, so it holds no waiting check.
  That made the separate batches for quorum checks and for final expiries unnecessary. The caller's send window now applies only to those attempts.
- A check is counted under the proof that first covered it. Before, a check under a lease that waited for a release could count as a quorum check.

To add confirmation, add a `ProofKind`, its round and barrier in `ProofState` and `WaitState`, and a case in `selectProofKind`. `SendRound` already takes its recipients.

## Measurements

These are single runs of 5 to 12 s at 20,000 grants or fewer. Five nodes, the delay proxy and the generator shared four cores of a busy machine, so only the CPU figures mean much.

| Load | Variant | Failed | p99, ms | CPU per check, µs |
|---|---|---|---|---|
| 6,000/s, all sites | Version 0.4.0 | 81% | | 377 |
| | Both changes below | 0 | 69 | 339 |
| 8,000/s at c1 alone | `continuous` | 0 | 3.6 | 102 |
| | The check process waits | 0 | 89 | 119 |
| 4,000/s, all sites, no steal | `continuous` | 0 | 2.7 | 267-287 |
| | The check process waits | 0 | 63 | 506-529 |
| The same, 12-18% steal | `continuous` | 0 | 4.7 | 395-422 |
| | The check process waits | 0 | 120 | 548-564 |
| | Also the nearest quorum, two runs | 0 | 79, 91 | 478-531 |

Once the check process waits, the rest is the fixed cost of the rounds: 0.19 cores on each replica, nearly all in wake-ups and system calls.
That would be 24 µs a check at the reference load, against a budget of about 16.

## Fewer messages

Every replica sent a round to four voters every 8 ms. A requested round now goes to the nearest quorum, which is two other voters. Only the farthest site sets the worst latency,
so it sends every 4 ms, and the others up to every 10 ms. The busy replica reads the requests when its timer fires, which saves two wake-ups a round.
These three changes were measured only together, and saved about a third of the rounds' cost.

| In the simulator: p50, p99 in ms | Sites a and b | Site c |
|---|---|---|
| All voters, every 8 ms | 35, 39 | 47, 52 |
| The nearest quorum, every 4 to 10 ms | 36, 42 | 45, 48 |

The round trips are 30 and 42 ms. One interval of 6 ms for all would send an estimated 25% more messages, for a worse p99 at site c.
A near voter that stalls now delays checks until a round goes to all voters. In the simulator no check waits for more than 150 ms then.

## Not changed

The SDK hedges after 150 ms, which a round no longer reaches. Its budget admits four hedges a second for each client, so 5,000 small clients could still add half of
the reference load during an overload. That was not measured.
