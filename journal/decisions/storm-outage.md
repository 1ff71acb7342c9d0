# A storm during the loss of a site, and what limits an overload

## Problem

An expiry storm during the loss of a site failed 2.8M checks, and revokes waited up to 69 s. [Sealing](background-work.md), the [SDK's retries](sdk-overload.md)
and the [event loops](event-loops.md) were then changed and measured separately. This entry measures them together. It also asks which part of the
[missed goodput target](unary-grpc.md#three-times-the-capacity) is the server's. No code changed as a result.

All runs had 16 cores of a 32-core AMD EPYC VM whose other cores were busy. Each row is one run.

## The storm

The command is `grantd bench --workload storm-outage --grants 500000 --duration 60s`, so the burst lasts 1.25 s. The rates are those of the full size.
A check fails if it takes over 200 ms. The target covers the time after the failover, except for the burst and its recovery. Verification found no violation in any run.

| Site down | Cores per replica | Connections | Burst, further checks/s | Failed checks: failover | Burst | Recovery | **Otherwise** | Longest revoke: failover, ms | **Afterwards** | Generator's p99 lateness, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| b, the leader's | 2 | 300 | 40,000 | 445 | 0 | 0 | 0 | 598 | 215 | 9 |
| c | 2 | 300 | 40,000 | 275 | 0 | 0 | 0 | 401 | 195 | 7 |
| c | 2 | 2,000 | 40,000 | 125 | 61 | 10 | 162 | 406 | 324 | 15 |
| a | 1 | 300 | 400,000 | 386 | 56,864 | 0 | 0 | 442 | 295 | 2 |
| c | 1 | 2,000 | 200,000 | 149 | 2,440 | 63 | 82 | 410 | 287 | 4 |

No run collapsed, even with half of the cores and almost eight times the rate. Both runs with 2,000 connections miss the target of no failed check. Their worst seconds outside the burst had a p99 of 135 to 188 ms.
The one with two cores also failed 860 checks before the fault. Its generator used 3.4 of four cores, and the other's 5.8 of nine.
The cause was not profiled. One suspect is a lack of CPU, because more connections put fewer checks into each message. Another is the SDK, which holds a message for up to 250 ms during a backlog.
Neither 3M grants nor 5,000 connections were run here.

## Three times the capacity

The command is `grantd bench --workload overload --grants 10000 --replica-cores 1 --duration 500ms`, which leaves the generator nine cores. The capacity was searched once for each
interface and then fixed. Goodput counts the answers within 200 ms. A cell lists one value for each run that recorded it.

| Interface | Capacity, thousands/s | Goodput, % of the capacity | Generator's p99 lateness, ms | Replica's core, % busy |
|---|---|---|---|---|
| Unary gRPC | 89 | 23, 16, 18 | 4,653, 5,505 | 66, 74 |
| JSON | 50 | 5, 3, 3 | 98, 213 | 85, 86 |
| JSON, `--connections 1000` | 50, assumed | 2, 2 | 3,342 | About 100 |
| Batches | 960 | 28, 43 | 76, 207 | About 100 |
| SDK | 680 | 24 | 696 | About 100 |

**The target of 80% is missed on every interface.** Only the SDK recovered within a second, after 662 ms. The causes differ:

- **Unary gRPC does not overload the replica.** Its core has idle time, and the generator's median call leaves 2.3 s late. A valid measurement needs more load machines.
- **The SDK's median call leaves 319 ms late**, which already exceeds the deadline. The replica answered 116% of its capacity. The SDK runs in the generator's process, so it may share the cause.
- **JSON queues in the client.** HTTP/1.1 shows the replica one request for each connection, and the others wait in the pool of Go's client, in arrival order.
  With 1,000 connections the generator was late too, and the answers fell to 6,000 to 7,000/s. Each overlapping or canceled call opens a connection, so handshakes are the suspect. That was not profiled.
- **Batches are the server's fault, at least in part.** In the run with 43%, the generator's median lateness was 9 ms, but the median refusal took 1.4 s. The paced reader leaves
  the excess in the sockets, and a batch over 64 KiB then waits for memory in arrival order.

### The second caller's failures are the generator's

The benchmark's second caller shares a process with the flood. A throwaway program sent 1,000 checks/s with the same certificate, to the flooded replica only, from its own process on other cores.
Its checks asked for one denied key, for the whole 9 to 11 s of each run.

| Flood | Failed checks in the generator's process | In a separate process | Their p99, ms | Their maximum, ms |
|---|---|---|---|---|
| Unary gRPC | 118 | 0 | 2.9 | 6.2 |
| JSON | 0 | 0 | 4.1 | 7.5 |
| JSON, `--connections 1000` | 2,321 | 0 | 4.1 | 7.4 |

A quorum round takes at least 30 ms, so the replica also kept its lease. The benchmark still runs its second caller in the flood's process.

### Attempts for batches

| Variant | Goodput, % | Generator's median lateness, ms |
|---|---|---|
| Unchanged | 43 | 9 |
| The generator has no limit on checks in flight | 16 | 422 |
| A connection with large batches is read before its caller's steps, and a batch waits only 20 ms for memory | 13, 0.3 | 303, 803 |

The server's change was not kept. Its refusals let the generator send most of the 2.9M checks/s that its limit had held back, and the generator then fell behind.
The answers, timely or late, did not rise either: 524,000 and 633,000/s, against 525,000 and 755,000. So the runs show no gain, and cannot rule one out.

## At full size

One run at 33bb311 with 3M grants and 5,000 connections, 144 s, 18 cores for the generator, 7% of steal and the leader's site down: 69 checks were late in the failover, 2 in the burst,
and none of the other 8.2M. The longest revoke took 688 ms in the failover, and 365 ms after it. The failures at 2,000 connections above were thus probably those of the four generator cores.
The survivors are still nearly saturated: their worst second's p99 is 54 to 116 ms. The other two sites, and the earlier releases, were not run at this size.

The machine's steal then rose to between 8 and 39%, and stayed there. A search for the stream capacity ended at 150,000 checks/s, with 29% of steal and the generator 7 ms late at its p99, and is void.
JSON at 40,000 checks/s failed checks with the no-op server too. In three alternating pairs of 8 s, eba8a79 failed checks in three runs and this version in two, so that is no regression.
