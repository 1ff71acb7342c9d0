# A replica that lags

## Problem

On separate machines, a voter whose disk was capped at 20 operations/s made up to 5,831 checks at its site late in 20 s
([real-machines](../measurements/real-machines.md)). It lost its lease, as it should. Each check then took a quorum round, whose barriers it had
to apply first. It never refused, because its rounds were still confirmed, only late, and the refusal after 500 ms without a
confirmed round covers just a disk that hangs. The SDK hedges a fifth of its checks at most, so it kept sending there.

## Options

| Option | Outcome |
|---|---|
| The SDK ranks replicas by their latency | Helps no other client and no load balancer, and a slow answer is also what a contended check looks like. Not built. |
| Refuse when a sync takes long | Misses a slow processor or a missing link to the leader, and refuses everywhere if all disks are slow. Not built. |
| Refuse when a reply has waited long for its barrier | Barriers stay low while the lease is honored, so the measurement starts only once checks are already waiting. Not built. |
| **Refuse without a lease, when 125 ms behind the applied index of a majority** | Chosen. |

The applied indexes are in every progress message, so the lag is known before the lease ends, and the first check without a lease is
already refused. The reference is a median. An election stops it, a uniform load slows it too, and only two of five voters can trail it.
A replica with a lease answers at once however far it trails, so it never refuses. 125 ms plus a round is about the 200 ms after which
a check counts as failed; no other value was tried. The server has no hysteresis, because the SDK probes a refusing replica only every 250 ms.

## Result

The slowest check at the faulty replica in the simulator, over 6 s (`TestLaggingReplicaRefusesChecksInsteadOfDelayingThem`), at a1 and c1:

| Fault | Before, ms | After, ms |
|---|---|---|
| Every disk task takes 200 ms | 550, 574 | 0.6 |
| 500 ms | 1,459, 1,487 | 0.6 |
| The disk hangs | 596, 508 | 0.6 |
| No log entries arrive | 518, 555 | 0.6 |

Reads and writes at such a replica still wait. The SDK sends them elsewhere once it has seen the refusal.

## A side effect

The mutant without barriers survived its scenario, since the new refusal stopped the stale answers too. The refusal is only for
liveness and must not be what the test relies on. A new scenario sends checks in the 125 ms before it, and catches the mutant again.
