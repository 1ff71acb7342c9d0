# Saturation of one replica

## Problem

The server alone handles a check in 0.5 µs when messages hold 64 checks ([server-transport.md](server-transport.md)). Under open-loop load through the SDK, a 2-core replica still reached only a fifth of the target of 1M checks/s.

## Method

`grantd bench --workload saturation --grants 1000000 --duration 1s` on an otherwise idle 32-core AMD EPYC VM: 16 connections, 400 writes/s, every answer judged. The figures are the highest rate with a p99 under 10 ms, in thousands of checks/s, for three runs. A one-second step is noisy, and the first interface starts directly after the bulk load.

| Interface | grantd | No-op server | grantd's CPU per check, µs |
|---|---|---|---|
| Unary gRPC | 28, 68, 56 | 60, 64, 72 | 63, 28, 34 |
| JSON | 34, 30, 32 | 30, 40, 34 | 56, 61, 58 |
| Batch | 144, 104, 144 | 1,791, 1,663, 1,663 | 13, 18, 13 |
| Stream, sending whatever waits | 224, 208, 240 | 336, 321, 336 | 8.5, 9.2, 8.0 |
| **Stream, two unanswered messages** | 1,215, 1,280, 1,217 | not measured | 1.6, 1.5, 1.6 |

## The stream: messages stayed small

**Wrong guess: sending whatever is waiting makes messages grow with the load.** They grow only when the client is short of processors. The no-op server was nearly as slow as grantd on the stream and five times faster with batches, whose client has two calls in flight per connection. So the cost was per message, and the remedy was in the client.

The SDK now holds the next message while two await their first result. A replica reads a stream in order, so any result also releases the earlier messages, and a check that waits for a write does not occupy the window. A held message leaves after 2 ms at the latest, which bounds the cost to a distant or paused replica. This change alone gave 5.4 times the rate. No other window or delay was tried.

A comparison on 12 shared cores showed no gain: both variants stopped near 100,000 checks/s.

## Batches: not solved

A batch returns when its slowest check is decided, and 0.2% of the checks aim at a write in flight. The likely cause of the gap is that such a batch blocks one of its client's two calls for tens of milliseconds. This was not confirmed by a run without writes. The stream answers each check separately.

## Overload

`grantd bench --workload overload --grants 100000 --replica-cores 1 --duration 1500ms`, before the change to the stream:

| Capacity | Offered | Answered within 200 ms | `OVERLOADED` | Lease path | p99 in the first second at half the capacity, ms |
|---|---|---|---|---|---|
| 50 | 150 | 135 | 0 | 99.99% | 2.8 |
| 56 | 169 | 166 | 0 | 99.99% | 4.4 |
| 41 | 122 | 122 | 0 | 99.99% | 5.0 |

That capacity was set by the p99 and not by throughput, so three times as much showed as latency and never reached load shedding. These runs therefore say nothing about goodput while checks are refused.
