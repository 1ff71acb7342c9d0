# The check process

## Problem

[Event loops](event-loops.md) still share a heap, a collector and a Go scheduler with apply, compactions, sealing and queries. In a prototype beside heavy background work, a loop
in the same process had a p99 of 6 ms, and one in its own process 0.4 to 0.8.

## Design

`grantd serve` starts a child that answers the SDK's direct streams. These choices were made by reasoning:

| Question | Chosen | Rejected |
|---|---|---|
| How does the child see the grants? | The replica's index, in shared memory | A copy through the agents' feed doubles the largest part of the memory, and puts the child's confirmation before every report. |
| Who accepts connections? | The replica. It passes the socket and the bytes that it has read, once the ClientHello names the direct stream. | A child in front of the port would carry every backup and import, and its crash would end writes too. |
| What about a check that must wait? | The child forwards it, with the caller's stamp. | Waiting there needs notifications, requests for rounds and a second copy of those rules. Such a check waits tens of milliseconds anyway. |
| How does it know a caller's rights? | The replica returns them with each forwarded answer, for one generation of the policy. | Copying the policy costs time in proportion to all suspensions, at each change. |
| How does it read the timebases? | The view carries their mapping from the kernel's clocks. | Mapping the witness's page needs a second protocol for its restarts. A hardware counter would need that. |
| What if there is no child? | After 500 ms the replica serves the connection on its own loops. | Refusing would turn a fault of an optimization into an outage. |

`crypto/tls` cannot export a session, and a JSON or gRPC connection can send any call next. Those stay on the replica's loops.

`spec/checkprocess.pml` verifies the hand-offs in 2.4M states, and each of its nine mutants violates an assertion. I wrote it after the first run on sockets, and not
before as planned; it changed nothing in the code. In the simulator one of each replica's two streams goes through the shared view. One mutant survived at first: a child whose clocks
stand still is exposed by the caller's clock, so the mutant must drop the stamp too. [An independent review](../bugs/check-plane-review.md) added the tests on processes.

## Comparison

An otherwise idle 32-core VM ran two clusters side by side, with two cores for each replica. The load was site c's: 8,000 checks/s over 1,000 connections, and 400 writes/s.
"Bulk" is a second admin loading grants as fast as it can. Each cell has three runs. No check failed, and none was wrong.

The first series had 3M stored grants and runs of 20 to 30 s, at 839b4de. Commit ad85626 has the loops without the process.

| Variant | Idle p99, ms | `storm` p99 | Bulk p99 | Idle CPU per check, µs |
|---|---|---|---|---|
| Loops in the replica | 1.09, 0.78, 1.09 | 6.2, 2.4, 2.4 | 4.4, 4.9, 4.2 | 103, 93, 101 |
| The same on locked threads with a 100 µs slice | 0.92, 0.76, 0.83 | 5.1, 1.7, 2.0 | 3.0, 2.6, 2.9 | 103, 98, 102 |
| A process | 1.20, 1.25, 1.00 | 7.2, 2.8, 2.7 | 5.1, 4.2, 4.2 | 120, 126, 114 |
| A process with that slice | 1.02, 1.22, 0.81 | 5.9, 2.2, 2.1 | 4.3, 2.5, 2.8 | 124, 132, 113 |

**The process by itself gained nothing, and cost 20 µs and 130 to 230 MiB.** That was a surprise, and it had three causes.

- Collections had become [rare](background-work.md) meanwhile, and runs this short contain few. The remaining tail is the kernel's queue, not Go's.
- A replica without a busy loop lets Go's monitor thread sleep, and pays for waking it at each file call. The loops had hidden that cost.
- A short slice lets a thread preempt another only while it has used less than its share. Beside six runnable threads a loop often has not. The prototype's background had run at nice 10.

I did not find the cause of the memory. It did not appear in the second series, so it follows the size of the state.

The second series had small clusters and runs of 10 and 14 s, after bulk loads had become faster. "Awake" keeps one processor of the replica busy in a raw sleep.

| Variant | Idle p99, ms | Bulk p99 | Bulk p99.9 | Idle CPU per check, µs |
|---|---|---|---|---|
| Loops in the replica, locked, with the slice | 1.60, 0.78, 0.95 | 6.3, 5.4, 6.1 | 14, 13, 15 | 98, 85, 89 |
| A process with the slice | 1.20, 0.86, 1.01 | 9.0, 4.4, 3.7 | 41, 13, 6.8 | 106, 92, 99 |
| The same, awake, and a 300 µs slice for the replica | 2.82, 0.83, 0.87 | 3.8, 4.2, 4.3 | 7.8, 16, 11 | 97, 88, 91 |
| **A process with the slice, awake, at nice -10** | 1.04, 0.95, 0.88 | 2.5, 2.2, 2.1 | 6.6, 4.4, 4.7 | 95, 85, 93 |

The first run of the first two rows had 5% of steal. Two earlier attempts at this series were void: one ran a stale script, and in the other the raw sleep
had no function call in its loop, so the runtime could never stop it and every replica hung at its first collection.

## Decision

The process stays. It has the better tail beside a bulk load, and it is the only unit whose priority can be raised: inside the replica, a favored thread would
still wait for the others at each hand-off and each stop of the world. The first loop of every server now keeps its processor, which replaces the raw sleep.

The raised priority needs `LimitNICE=-10`, which the shipped unit has. Lowering the replica instead needs no privilege, but would put its leases behind every other program of the
machine. A flood of checks at nine times the weight would starve them too, so the child gives the priority up while it uses over half of the cores. That limit is reasoned, not tuned.

## What is left

- Beside a bulk load the p99 is 2.3 times the idle one, and the target is 2.
- The two designs have not been compared over 240 s at full size, nor under `teams` and `noisy`.
- The raised priority can hurt when other programs saturate the machine. On overloaded cores, 21 of 30 session tests failed with it and 9 without. My guess is that under group scheduling
  the raised threads take the group's weight from the replica. The policy sees only the process's own utilization.
- JSON and gRPC checks get neither the slice nor the priority. A forwarding agent gives them both.

## At full size

`polaris` at 3M grants for 240 s, with faa74ae and aa159ba alternating, in the order of the runs. No check failed, and none was wrong.

| Version | Steal | p99, ms | p99.9 | Worst second's p99 | Revoke p99 | CPU per check, µs | Load, s |
|---|---|---|---|---|---|---|---|
| aa159ba | 0.3% | 0.85 | 17.9 | 25 | 141 | 124 | 74 |
| Now | 0.3% | 0.76 | 3.4 | 4.0 | 118 | 95 | 78 |
| aa159ba | 0.6% | 0.87 | 18.2 | 41 | 143 | 125 | 73 |
| Now | 31% | 13.6 | 36 | 55 | 190 | 112 | 76 |
| aa159ba | 44% | 16.4 | 42 | 62 | 246 | 144 | 86 |
| Now | 35% | 9.6 | 31 | 68 | 176 | 118 | 86 |

The no-op server had 0.65 ms and 51 µs after the quiet run. The steal began at about the time of two simulator sweeps on hundreds of other virtual cores, which may have shared the host.
That is a guess, but a sweep should not overlap a measurement again. One quiet run establishes little, so the comparison must be repeated, with eba8a79 and over 20 minutes.

## Twenty minutes

`polaris` ran once for 20 minutes at b9f9ec6. None of 48M checks failed, and none was wrong. The p99 was 2.08 ms, the p99.9 6.5, the worst second 13.4 and the revoke p99 122, at 88 µs a check.
The no-op server's minute after it had a p99 of 0.53 ms, so the target of 1.2 times that is missed. But the steal was 11% in the first and 3% in the second.

The median one-second p99 of a minute ranged from 0.43 to 3.7 ms, with no trend, and was the same at the three sites to within 0.12 ms in every minute. The generator was itself 0.8 ms late at its p99, against 0.2 with the no-op server.
That points to the host and not to a replica's background work. By mistake, an idle dev cluster also shared the replicas' cores for the first 11.5 minutes.

Two single runs of 120 s at 3M grants followed, with no wrong answer. `storm` failed no check, with a p99 of 3.1 ms at 25% of steal. Commit 0368a42 had a `polaris` p99 of 17 ms, 40 failed checks,
a revoke p99 of 164 ms and 141 µs a check, at 3% of steal.
