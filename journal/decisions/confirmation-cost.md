# What a confirmation costs

## Problem

At full size, `polaris-vm` had 2.3 times the p99 of `polaris` and 1.56 times its CPU. In short runs gRPC had 3.2 times the p99, JSON failed checks, and 1 ms between zones gave 6.9 ms.

## Method

One site was driven, at 13,333 checks/s and 20,000 grants in memory-backed files. Its two replicas had two cores each, and the other four shared one core with the proxy.
The steal was up to 37%, so **CPU and counts mean something here, and tails mean little**. Variants alternated every 250 ms within one run. No run had a violation.

## The roofline

| For each | System calls | Wake-ups | Share of the check process |
|---|---|---|---|
| Check | A poll, a receive and a send | One | About 55% |
| Round, on both machines | Two polls, two receives and two sends | Two | About 35% |
| Wait: the copy, the second attempt, the collector | None | None | About 10% |

A send on loopback takes about 15 µs in a VM, because it includes the delivery and the interrupt that wakes the receiver. No hand-off between threads remains on either side.
At this rate a round serves only about two checks, so the floor is about 1.6 times the check process's CPU under a lease. The replica's own work dilutes that ratio.

## What was tried

| Change | Result |
|---|---|
| **A wait allocates only its strings.** The batch, the waiter and the copy of the view are reused. | From 1,900 bytes a check to about 120. The check process had collected every 2.5 s, which delayed the checks of two machines. |
| **The replica signals a new view only while a call needs one.** | Saves a write and a wake-up for each view. Not measured alone. |
| **A timer starts the next round** 0.3 ms after the last, if the round trip is at least 0.6 ms. | With 1 ms between zones and 6,000 checks/s: p90 from 2.13 to 1.94 ms, for 5% of a core. |
| Rounds 0.15 or 0.6 ms apart, in the same run | p50 1.55 and 1.84 ms, against 1.63. Only 0.6 saves CPU, 4% of a core. The interval stays. |
| At least 0.25 ms between rounds on a fast network | p50 from 0.39 to 0.65 ms, and no CPU saved: the timer's wake-up replaces the round's. |
| Sending a request only at the end of the loop's pass | 0 to 2% of the CPU. Not kept. |
| No lending of loops | 23 to 25% more CPU in the check process, and 12% more under gRPC. The tail was no better. |
| Time slices of 0.6 and 1.5 ms, so that the replica preempts the loop less often | No difference above the noise |
| A request that travels with a reply of the opposite direction | Not built. It would save an estimated 8%, but a reply would then arrive on another connection than its request. |

The next table compares 7b3e5770 with the three changes and with commit 72ca5b8f, which stops adding a lent loop to its poller again. The runs alternated, took 9 or 10 s, and had 1,666 connections.

| Interface | p99 before, ms | After | CPU before, µs | After |
|---|---|---|---|---|
| gRPC | 4.5, 10.8, 5.2 | 2.3, 2.4, 2.2 | 138, 133, 124 | 125, 124, 117 |
| SDK | 2.6, 3.4, 1.4, 1.3, 2.9, 3.3 | 1.8, 6.3, 8.2, 1.3, 1.4, 4.7 | 114, 110, 100, 103, 115, 116 | 105, 116, 108, 100, 106, 115 |

The SDK's figures follow the generator's lateness, and establish no gain. In the one pair with equal and low lateness, the last six seconds had p99s of 0.6 to 0.9 ms, against 0.6 to 2.2 before.

## 1 ms between zones

The delay proxy takes 0.6 cores for one site at 6,000 checks/s, so three sites at full load need more than the two cores that it had. With a core of its own the p50 was 1.63 ms,
of which the round trip took 1.38, and the median p99 of 250 ms was 2.3. On a saturated core the p50 was 5.3 ms. The benchmark now gives it five cores.

The p50 of 2.2 ms on a quiet machine was still 0.7 ms above the expected 1.5. A client's hop has no delay, and no check waits for the previous round to end. The parts are these:

| Part | ms | Source |
|---|---|---|
| The configured round trip | 1.0 | |
| The proxy's four wake-ups, and those of the two check processes | 0.5 to 1.0 | The smoothed round trip in `status` was 1.5 to 2.0 ms. |
| The wait for the next round, which starts every 0.3 ms | About 0.15 | Calculated |
| A check under a lease | 0.2 | [The run of five `continuous` voters](confirmation.md#cost) |

[A more precise proxy](delay-proxy.md#short-delays) removes two of the wake-ups. The runs below alternated, with 8,000 checks/s at site a for 9 s, 2,000 grants in memory-backed files,
one core for each check process of that site and two for the proxy. The cluster and the generator had a raised priority on a busy machine. The replicas' check path was the same.

| Proxy | p50, ms | p99, ms | Generator's p99 lateness, ms | Proxy's cores |
|---|---|---|---|---|
| Before | 1.84, 1.79, 1.74 | 5.1, 4.6, 3.6 | 0.90, 0.79, 0.38 | 0.88, 0.89, 0.92 |
| After | 1.60, 1.66, 1.54 | 2.6, 4.5, 3.2 | 0.30, 0.82, 0.22 | 0.76, 0.78, 0.74 |

The p50 fell by 0.2 ms. The p99 follows the generator's lateness, so the target of 3 ms is not shown.

## What is left in the check process

A profile at 6,667 checks/s for each replica, without a proxy in the site, found nothing small to remove. System calls took 58%, of which sends were 29 points and polls 18.
Both attempts at a check took 6.5% together. The write that wakes a lent loop from its own thread took 0.9%, which is below the spread of the runs, so it stays.

## JSON

The failures did not recur at 5,000 checks/s, which was all that the generator could send. A client of HTTP/1.1 opens a connection for each call that overlaps another.
With 300 clients' connections to one replica, pausing it for 10, 30 and 100 ms caused 2, 6 and 50 to 60 handshakes, and an undisturbed run of 12 s caused 4.
A stall thus causes handshakes that can prolong it. That the stalls which gRPC showed at its p99.9 of 35 ms started such a cycle is an inference.

## A frozen confirmer

With a third replica in the site, a freeze of 3 s left every second's p99 under 3 ms. With two, the other takes quorum rounds, and the p99 is 88 to 108 ms.
Five freezes of one replica, 2.5 s apart, made about 30 of 114,000 checks late with either version of the SDK. From the second on, the site had not returned to confirmations by the next, presumably because of the [backoff of leases](lease-backoff.md).

## Frozen voters in two sites

The four remaining voters are then the only quorum, so site a and site c need their round trip of 75 ms. That explains the p99 of 84 ms in rolling freezes.

The first rounds did wait needlessly. A requested round went to the nearest quorum without the confirmers, which included the second frozen voter for 125 ms.
Only the periodic rounds, 50 ms apart, reached the last voter. A replica with confirmers now sends each requested round to all responsive voters, which is one more message among six voters.

| In the simulator, over eight pairs of frozen voters: the slowest check, ms | Before | After |
|---|---|---|
| Sites a and c | 81 to 128 | 81 |
| Site b | 54 to 91 | 54 |

No check reached the deadline of 200 ms before either, so this does not explain the 0.013% of late checks. It was not measured on real processes.
