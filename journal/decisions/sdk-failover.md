# How the SDK sends checks and leaves a failed replica

## Problem

One client must push 1M checks/s, add no delay at 16 checks/s, and fail no check (no answer in 200 ms) when a replica or a site dies. The worst one-second p99 may be 10 ms where the site still has a replica, and otherwise one round trip plus 20 ms.

A killed process closes its sockets, which is easy. A paused process or a black-holed link says nothing, and neither does a healthy replica whose only pending check waits up to 150 ms for a concurrent write. A replica that is cut off from its peers answers heartbeats but, for a while, no checks.

## Method

A throwaway program drove the SDK against `grantd dev up --rtt 30ms,42ms,75ms`, with faults from `grantd dev fault`. The machine was a 32-core AMD EPYC VM with a load average of 40 to 50 from other work, so small differences mean nothing. Every check asked for the same allowed key, and latency counts from the call, not from a schedule. These runs compare options; they are not the product's figures.

## Who sends a message

One replica. "Async" keeps 8,192 `CheckAsync` calls in flight from one goroutine. "Blocking" runs 1,024 goroutines in `Check`. "Lone" is one `Check` at a time with a pause between. The range is over three alternating runs with `GOMAXPROCS=2`.

| Option | Async, checks/s | Blocking, checks/s | Blocking, CPU per check | Lone, p50 |
|---|---|---|---|---|
| The caller always sends (two runs, all cores) | 179k-222k | | | 377-403 µs |
| A sender goroutine always sends | 1.22M-1.39M | 360k-486k | 3.7 µs | 369-459 µs |
| The caller sends while at most 4 messages are pending, else a goroutine | 1.23M-1.37M | 263k-318k | 5.1-5.3 µs | 363-451 µs |
| **The same, and the goroutine yields before each message** | 1.32M-1.37M | 420k-438k | 3.7-3.8 µs | 296-404 µs |

- grpc-go's `SendMsg` only queues, so a caller that always sends never finds anything to coalesce: one check per message, 12 allocations and 12-13 µs of CPU each. It can also block on flow control when the replica is paused, which `CheckAsync` must not do.
- The yield looked useless in the async test. It pays with blocking callers, who are runnable but have not yet queued their checks: 28% less CPU.
- Sending from the caller was expected to be a clear gain for a lone check. Its p50 was 3-73 µs lower in these three pairs, and in two pairs on all cores it was 126 µs lower and 64 µs higher. That is near the noise. It stays because it is three lines, but the gain is not established.

The chosen design costs 0.85 µs of CPU and 1.03 allocations (the grant ID) per async check. A pending check is a value in its message, and shared state is allocated only when it is hedged or retried. With 256 in flight on all cores, streams reach 436k/s at 2.3 µs, and `UnaryChecks` 43k/s at 146 µs (28k/s at 67 µs on two cores).

## Telling silence from waiting

Two simpler rules were rejected on paper, not measured. "Nothing received for 3 ms" makes every check that waits for a write look like a dead replica to a low-rate client, and at the one-replica site sends the next checks 42 ms away. "Only heartbeats count" misses the replica that is cut off from its peers.

So an overdue check triggers a heartbeat, and the replica is stalled only when that heartbeat or a second check is overdue too. A stall is not a flag but a cost, added to the round trip: a 4 ms stall diverts traffic to the other local replica, and only a 42 ms stall diverts it to the next site. Until then, checks go to the stalled replica and are hedged.

5,000 checks/s for 4 s, with the fault after 1.2 s. One client unless stated; each figure is one run.

| Fault, seen from the same site | Option | Failed | Worst one-second p99 after the fault |
|---|---|---|---|
| a2 paused | no hedging (`HedgeDelay` 1 h) | 6,989 | 3,001 ms (the timeout) |
| a2 paused | `HedgeDelay` 50 ms | 0 | 35.6 ms |
| a2 paused | **3 ms** | 0 | 2.2, 1.1 ms |
| a2 paused | 300 clients | 0 | 5.2, 4.7 ms |
| a2 paused | `UnaryChecks` | 0 | 14.9 ms (12.2 ms before the fault) |
| a2 killed | | 0 | 2.2, 0.7 ms |
| a2 stopped with SIGTERM | | 0 | 5.7 ms |
| a2 cut off from its peers | 1 and 300 clients | 0 | 5.8 and 5.9 ms |
| a1 and a2 paused (30 ms to b) | | 0 | 39.7, 38.4 ms |
| b1 and b2 killed (30 ms to a) | | 0 | 35.4 ms |
| c1 paused (42 ms to b) | | 0 | 47.3, 46.5 ms |
| c1 paused | 300 clients | 0 | 53.0 ms |
| c1 killed | 1 and 300 clients | 0 | 54.8 and 52.7 ms |
| c1 cut off; c1's witness silent | | 0 | 47.2; 47.6 ms |
| c1 paused | `DisableRemoteStandby` | 0 | 48.0 ms |
| c1 paused | `DisableRemoteStandby`, 300 clients | 486 | 453 ms |

One run of "a2 killed" had a p99 of 35 ms in the second before the fault, shortly after a2 had been resumed; the cause was not found. Revokes ran at 20/s throughout. None failed, and the slowest took 0.85-0.98 s in every run that killed, paused or cut off a replica.

Standby connections are on by default because of the last row. The single lazy client did well, presumably because an earlier hedge had already connected it. Without standbys, 2,500 clients with two connections each take 590 MB.

## Wrong guesses

- **The first heartbeat measures the round trip.** With 300 clients connecting at once, it can also measure the queue of handshakes. The first version had a worst p99 of 14.4 ms for "a2 paused", and 81 ms and then a steady 76 ms for "c1 paused", which is the round trip to the far site. Now the first three heartbeats are 250 ms apart, any faster answer lowers both the round trip and the latency estimate, and a stall counts from the earlier of its two signs. Together these gave the 300-client rows above; they were not measured separately.
- **The hedge timer can enforce timeouts as a side effect.** With a `HedgeDelay` above `CheckTimeout`, checks took 6 s to time out instead of 3. A message is now inspected at its earliest deadline too.

## The hedge budget

A token bucket with a burst large enough for one busy client would let 2,500 quiet clients double the load for minutes. The budget is instead 4 a second plus a fifth of the last second's requests, and does not accumulate. The overdue threshold also grows with the measured latency, so a slow replica is hedged less. A replica that has stalled for 100 ms is doing no work, so moving its requests is free; that keeps a client with an empty budget under 200 ms. A test bounds the attempts at 1.5 per check when every replica answers `OVERLOADED`.

A refusal still costs the replica TLS and system calls, so a stream that sees `OVERLOADED` refuses the excess locally. A separate rule once halved its pending checks, and was never measured. A shed check now counts in the [throttle](overload.md) as an unbounded delay without a result. Its effect on goodput has not been measured either.

## Late allows

An allow that may have expired in transit is asked again, not turned into a denial. The replica names one grant, and the subject may hold another that lasts longer.

**Wrong guess: the same rule serves a batch.** With 10,000 grants that expire over a minute, one expires every 6 ms, so every answer held a late allow and the batch was repeated until its timeout.

| Option | Result |
|---|---|
| Repeat the batch | No answer in 20 s |
| Repeat only the late allows | Rejected on paper: others expire meanwhile, whenever the round trip exceeds 6 ms |
| Keep the allows that were valid on arrival | Rejected on paper: the call returns allows that it knows to have expired |
| Deny the late allows | Rejected on paper: a check names the oldest grant, so this refuses every subject that holds a successor |
| **`Explain` the allows that expire within two round trips, and keep the grant that ends last** | 33 to 59 ms in ten calls |

After that an expiry needs no further request: it is `VALIDITY_UNCERTAIN`. Measured on a dev cluster with round trips of 6 to 14 ms and `CONSISTENCY_QUORUM`.

## A slow replica beside a fast one

The replicas of a site tied in cost, and the overdue threshold grew with the latency, so a uniformly slow replica kept half of the checks and was never hedged. Latency now breaks the tie. It is no part of the cost, because a caller that is short of CPU would then move to another site.

3,000 checks from one client at site a, with a delay in front of a1. One run each, at a load average near 50.

| Added round trip | p50 and p99 before | After |
|---|---|---|
| None | 0.25, 3.1 ms | 0.29, 1.1 ms |
| 2 ms | 2.2, 6.0 ms | 0.25, 0.9 ms |
| 10 ms | 2.9, 15.8 ms | 0.27, 1.0 ms |
| 50 ms | 50.4, 56.5 ms | 0.26, 1.5 ms |

## Two waiting checks are no stall

When a holder died, checks of a busy key waited at every replica. Two of them made a quiet client call its healthy replica stalled, move new checks to another site, and report `UNREACHABLE`. A replica reads its stream in order, so an answered heartbeat now clears the checks before it. A replica that answers only heartbeats still loses the tie within its site.

## Late checks after the loss of a site under `may-freeze`

On separate machines, cutting off the leader's site made 4,000 to 8,700 of 40,000 checks/s late in 4 of 12 trials. The guess was that an idle standby's last heartbeat
was too old for its replica to use the lease. `grantd bench --may-freeze` with three such faults failed no check, so a throwaway program cut site b off every 8 s, with
50 clients and 4,000 checks/s. Four dev clusters ran side by side, on four cores each. The figures cover the 1.5 s after the cut. There were three causes.

| Cause | Change | Before | After |
|---|---|---|---|
| The standby's last heartbeat is up to 2 s old, so the first checks take a quorum round | A heartbeat every 400 ms | p99 111 to 113 ms | 35 to 37 ms |
| The lost site's last clock evidence is over 50 ms more precise than a survivor's. It stays in the estimate for 750 ms, and no later round is proven meanwhile. | The evidence of a voter that has been silent for 120 ms is left out, if the rest suffices | With 90 ms between a and c: p99 114 to 127 ms, or 184 ms and 14 to 18 late checks with old heartbeats | 35 to 36 ms, or 128 ms and none late |
| The site had no leases when it was cut off, as after repeated stalls. It answers heartbeats but holds every check for 600 ms. Hedges went to its other replica, or exceeded the budget. | After 100 ms without a result, checks are hedged to a replica that decides, outside the budget | 575 late checks in one trial; 725 to 927 in six with `--disable-leases` | 125; 155 to 183 |

The guess was right about a slower failover, but that alone made no check late. Only the third cause gives the observed share of late checks, and it struck in 1 of 4 to 1 of 6
trials. That it was also the cause on separate machines is an inference. Its figures are without the first change.

Frequent heartbeats on every standby would add 5,000 messages a second to Polaris's 40,000, so a replica asks for them only if it may freeze, and a client sends them only while it has checks.

With all three changes, 12 cuts in a row on busy cores had no late check in six trials, and 47 to 72 in the other six. Those were sent in the first 110 ms, before a client can
know that a site without leases has stopped. Inspecting a hedge 150 ms after the start of its check gave 25 to 95, and was not kept.
