# Saturation of one replica

## Problem

The server alone handles a check in 0.5 µs when messages hold 64 checks ([server-transport.md](../decisions/server-transport.md)). Under open-loop load through the SDK, a 2-core replica still reached only a fifth of the target of 1M checks/s.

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

## Batches: one check held its whole batch

A batch returned when its slowest check was decided, and 0.2% of the checks aim at a write in flight. With 200,000 grants, one run each:

| Variant | Thousands of checks/s |
|---|---|
| Two calls in flight per connection (above) | 144 |
| Full batches are sent at once, whatever is in flight | 160 |
| The same without writes | 560 |
| With writes and `allow_pending` | 641 |
| `allow_pending`, 4 connections instead of 16 (100,000 grants) | 1,125 |
| The same with one call in flight instead of two, on a disturbed host | 811 |

So the guess was half right: the waiting checks were the cause, and the number of calls in flight was not. No client could have fixed it. A batch of
100 holds a waiting check far more often than once in 100, so its other checks set the p99.

| Option | Outcome |
|---|---|
| The generator sends the checks that it knows to be contended separately | Uses knowledge that an application lacks. Not built. |
| Answer with the old value | Another replica may have released the write. Wrong. |
| **The batch returns at once, with `PENDING` for the checks that must wait** | Chosen. The client repeats them in a batch that waits. |

All checks still share batches. A pending check's latency covers both calls, and it counts as contended by the same rule as on every interface:
a write to its grant was in flight. Those were 0.19 to 0.21% of the load, with a p99 of 53 to 56 ms.

A client that sends whenever a call returns keeps the replica at full load with small batches, the more so the more calls it has in flight.
At 1M grants, the final code gave 450, 838 and 778 over 16 connections, and 975, 1,049 and 1,125 over 4. The no-op server gave 2,520, 1,680 and 2,400
over 16. Why the replica's p99 suffers more than the no-op server's from many small batches was not found.

[overload](../decisions/overload.md) covers what happens beyond saturation.
