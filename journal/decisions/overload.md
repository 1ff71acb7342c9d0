# Overload

## Problem

At three times its capacity a replica should refuse quickly, keep its goodput and its leases, and serve other callers. The first
`overload` workload never saw `OVERLOADED`: it took the rate with a p99 of 10 ms for the capacity, which was a third of the throughput.

## Method

`grantd bench --workload overload --grants 300000` on an idle 32-core AMD EPYC VM, with phases of 3.5 or 4 s. The capacity is the highest
rate with a p99 under 100 ms. Half that rate follows the peak without a pause, so it meets the backlog. A second caller sends 1,000 checks/s
and 50 writes/s. One generator cannot offer three times the stream capacity of two cores, so most runs have `--replica-cores 1`.
Figures with one value are from one run. [first-release-performance.md](../measurements/first-release-performance.md#overload) has the final ones.

The first runs measured the generator. It counted failed calls under a mutex, and fell 5 s behind once most calls failed.

## Streams: the backlog was where the replica could not see it

A stream has one message at the gate, so 16 streams never fill its queue. The excess waited in flow-control windows and in the SDK.

| Variant | Answered within 200 ms, of the capacity | p99 of the answers | Last failure after the peak |
|---|---|---|---|
| No throttle | 11% | 6.8 s | Over 3.5 s |
| The SDK limits its pending checks once every result of 100 ms took 25 ms more than the round trip | 113% | 137 ms | 22 ms |
| **The same, only while the replica reports saturation and the delay grows** | 80%, 89%, 87% | 475, 282, 282 ms | 456, 49, 46 ms |

**Wrong guess: latency above the lowest round trip is queueing.** The second row was a bug. When the network's delay rose by 80 ms, an idle
cluster refused 83% of 10,000 checks/s for good: the limit was derived from the rate, which the limit had lowered. Jitter, short pauses
and bursts caused refusals too. Only the replica knows that it is busy, so it now says so, and a backlog that is already shrinking is left alone.
The price is a later start: about 200 ms, whose checks are late.

Shedding at the replica by the caller's stamps was considered. It needs the offset between two drifting clocks, and misses the backlog in the client.

## Batches

| Variant | Answered within 200 ms | Refusal p99 |
|---|---|---|
| The gRPC reader takes a turn per 64 reads | 15% | 598 ms |
| **Large frames do not count toward a turn, and buffers are pooled by powers of two** | 26%, 52%, 63% | 2,621, 92, 85 ms |

The paced reader admitted about four batches for each one decided, so the rest aged in the client. gRPC's default pool cleared 1 MiB for each
100 KiB request and response. The two changes were not measured apart. In the first final run the generator was 2.6 s behind.
A refused batch must still be received and decrypted, which is where the other 40% go. A client that backs off avoids that.

## Unary calls: slowed, never refused

Refusing a unary check costs as much as answering it, so no replica can refuse three times its capacity. It keeps its throughput, and the
excess waits in the flooding client, here up to 50,000 calls. Only 6 to 7% of the capacity is then answered within 200 ms.

| JSON over up to 4,000 connections, 2 cores | Lease path | Second caller p50 | Own revoke p99 |
|---|---|---|---|
| Not paced | 99.76% | 69 ms | 638 ms |
| A turn per call, one queue per caller | 100% | Not recorded | 2,851 ms |
| **A turn per call and per handshake, one queue per caller and method** | 100% | 2.0 ms | 446 ms |

In the second row the caller's revocations waited behind its own checks.

**Not solved.** An HTTP/1.1 client reconnects after each timeout. In two of three final runs that began a flood of handshakes: the throughput fell to a
third, and the second caller's checks took 1 to 2 s. The generator was 0.6 to 0.8 s behind and runs that caller too, so the cause is not certain.
On shared cores, a probe in its own process had 567 of 5,600 checks late and 99.97% on the lease path. Turns before each flight of a
handshake, instead of at the accept, gave 207 late and 214 refused against 53. That was within the noise and was not kept.

## Grants

The window between the sequencer and the release was 6,000 writes. That is over 300 ms of apply on one busy core, the lag at which a lease ends.
An adaptive one held what was released in the base delay plus 125 ms.

| Replica cores | Window | Own revoke p99, ms | Second caller's checks refused as `LAGGING` |
|---|---|---|---|
| 2 | Fixed | 283, 405 | 0 |
| 2 | Adaptive | 291, 339, 303, 327, 380 | 0 |
| 1 | Fixed | 1,688, 1,064 | 2,338 (the flooder's), 1,772 |
| 1 | Adaptive | 1,114, 589, 1,130, 2,195, 1,310, 1,998 | 1,087 to 2,261 |

**No gain is established** beyond its model test, so it was removed again. On two cores the fixed bound suffices. On one, the flooded replica still loses its lease, and from then
on the window no longer waits for it. Over a third of its processor time goes to receiving, decoding and forwarding the flood, most of which the leader refuses.
Remembering a refusal at the origin would save the forwarding. It was not built.
