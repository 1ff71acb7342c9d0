# The order of service under a backlog

## Problem

Under `may-freeze`, unary checks [failed on separate machines](../measurements/real-machines.md#unary-grpc-and-json). At three times its capacity, a replica answered
[3 to 64% of that in time](unary-grpc.md#three-times-the-capacity). Every figure below is one run on AMD EPYC VMs, with builds that preceded the final one.

## Unary gRPC under `may-freeze`

Five 2-core replicas got 40,000 checks/s over 60 connections from three 8-core machines for 20 s, with 20,000 grants and 400 writes/s.
The hosts stole up to 19% of the time, and a tunnel took a quarter. No run had a violation. Each row adds to the one above, and the builds did not alternate.

| Build | Failed of 800,000 | p50 at the worst site, ms |
|---|---|---|
| eba8a79 | 135,912, 117,614 | 139, 103 |
| 2429e86, with event loops | 28,514 | 78 |
| A waiting check has no timer or context of its own, and the loops have the changes for overload below | 559, 229 | 68, 70 |
| **Service by rank starts after 250 ms of backlog, instead of 20** | 0, 0 | 65, 66 |

The no-op server failed 38. A build with only the cheaper wait, 500 ms and the limit on handshakes below failed 114 and 0.

**Wrong guess: the rounds are too frequent or too rare.** They are 8 ms apart, and were left so. The sign of the real cause was a p50 of 56 ms with a p99 of 1,327:
after a stall, a fixed order gives the last connections the whole busy period as their delay.

## JSON under `may-freeze` is not solved

The set-up was the same, with 2,400 pools of up to four connections. The no-op server failed 0.7%.

| Build | Failed |
|---|---|
| 2429e86 | 47% |
| The cheaper wait, and ranks after 500 ms | 51%, 20% |
| Also, handshakes get a ninth of the cores while a loop has a backlog | 32%, 34% |
| Instead a third, with ranks and newest-first only after 5 s | 40% |

**Wrong guess: handshakes need a strict share.** The limit gained nothing beyond the spread, and was removed. The clients do need those connections.
The likely cycle is in the client: once its queue is 3 s long, each new connection gets a request that is about to time out, which closes it.
Session resumption was not tried.

## Three times the capacity

The generator was the first limit. Page faults of its uncollected heap took over a third of its time, so a saturation search now limits that to 1 GiB.
Its bound on checks in flight is now for each client, and its pacers have their own clients and meters. The SDK refuses a check without allocating.

Two changes alter what `overload` sends. Unary gRPC uses a minimal HTTP/2 client instead of grpc-go, and JSON has 160 clients instead of 16, each with a loopback address of its own.
The timeout of 3 s and the deadline of 200 ms are unchanged. The replica had one core, and each phase lasted 5 s.

| Interface | Generator's cores | Capacity, thousands/s | In time, of the capacity | Recovery, s | Generator's p99 lateness, ms |
|---|---|---|---|---|---|
| SDK | 9 | 524 | 121% | 0.06 | 3 |
| | 5 | 750 | 71% | 0.7 | 1,196 |
| Unary gRPC, turns of 0.1 ms | 5 | 105, 160 | 93%, 71% | 3.0, 2.0 | 10, 45 |
| **The same, 0.4 ms for a lone caller** | 5 | 160 | 83% | 2.9 | 19 |
| JSON | 5 | 25, 28 | 29%, 37% | Over 5 | 103, 107 |
| Batches | 5 | 376, 500 | 151%, 75% | 0.2, 3.7 | 76, 162 |

A share above 100% means that the search ended too low. Only the SDK recovered within a second in both runs.

- **Service by rank defeats batching.** The first connections got two system calls for each check, and gRPC answered 77,000/s. Reading them at most every 5 ms made that 114,000, in a build that also had the 250 ms.
- **No gain is established** for ranking by host, or for letting a congestion outlast a short pause. Both were meant for JSON. The first was removed after these runs, and [restored later](#ranking-by-host-measured-again).
- **Refusing the batches of a connection that was unread for 500 ms** gave recoveries of 4.3 and 2.9 s, against 1.7 before. It was removed.
- **Delaying the reader of batches by 5 ms** gave 40% and 57% in time, alternating with the table's last row. It was removed.
- **A client that queues in arrival order limits the recovery.** At half the capacity, a backlog takes twice its service time to drain, and the replica cannot see or reorder it.

## Ranking by host, measured again

Ranking by host showed no gain above because the generator was saturated: it needs more time for a JSON check than the replica does.
A scratch build therefore added 80 µs to each check on a loop and 2 ms to each handshake, which lowers the capacity to 5,000 to 14,000 checks/s.
All replicas shared one core and the generator had five, on a busy 32-core VM. The command was `grantd bench --workload overload --interface json --grants 20000 --duration 1s`.
The first two rows alternated, and the first three runs by host ranked by a hash of the address. No run had a violation.

| Variant | In time, % of the capacity | Median | Recovery, s |
|---|---|---|---|
| Rank by the connection's age | 39, 8, 14, 39, 32, 38 | 35 | 4.5 to over 5 |
| **Rank by host, then by age** | 59, 60, 75, 65, 50, 70 | 62 | 4.2 to 4.9 |
| Also pace a host's handshakes once one of its checks has waited for 100 ms | 79, 76, 68, 53 | 72 | 4.2 to over 5 |
| Also give those handshakes 5% of the core instead of 25% | 71, 49, and 41 without the row above | | 4.4 to over 5 |

By age, every client keeps one timely connection and all of their queues grow. By host, some clients stay current. The last two rows are within the spread of the second, and were not kept.
The second caller, which shares the generator's process, had 12 to 79 late checks of 5,000 in three runs by host, and 193 in one run by age.

**The targets of 90% and one second are still missed for JSON.** The timely answers fall in the fourth second, when the first timeouts close connections.
A client that queues in arrival order then holds 3 s of calls, and each new connection gets one that is about to time out. A refusal costs the replica as much
as an answer, so it cannot empty that queue sooner. A client that drops old calls can, as the SDK and the agent do.

Without the added costs the generator was saturated again, 100 to 230 ms late at its p99, and JSON had 4 to 6% in time with either rank. The gain is thus shown only on the slowed replica.
Unary gRPC had 114% and 145% in one run with each rank, and recovered in 1.1 and 0.1 s. Those shares are high because the search for the capacity ended too low.
The SDK's generator was 1.8 s late at its median, so its run is void. `polaris-vm` was not measured.

## Why an early refusal cannot meet the targets for JSON

This section is a calculation, and no variant was built. Let C be the capacity in checks a second. The benchmark's clients queue calls in arrival order for 3 s, and have one call on each connection.

- **Goodput.** To keep every connection current at 3C, a replica that answers 0.9C must refuse 2.1C with the remaining tenth of its time. A refusal may thus cost 5% of an answer.
  But it needs the same receive, decryption, encryption and send, which are [over two thirds](event-loops.md#the-roofline) of a check.
- **Recovery.** In the last 3 s of the peak 9C calls arrive, and at most 3C are answered. The clients therefore hold 6C calls that have not expired, ahead of any new one.
  Those calls expire over the next 3 s. By then the unserved two thirds of the hosts have queued another C, which drains at 0.5C a second. That predicts about 4.8 s, and the runs above had 4.2 to 4.9.

The recovery thus follows from the clients' queue and timeout, even without any handshake. Only the part of the goodput that handshakes take could be regained, and the table above has those attempts.

## Other measurements

The loaded replica had one core of an 8-core VM.

| Measure | Earlier release | Now |
|---|---|---|
| SDK checks/s over 1,000 connections, p99 under 10 ms, alternating | eba8a79: 9,900, 12,800 | 19,900, 23,000 |
| The same over 16 connections | aa159ba: 56,000, 75,000, limited by its tail and not its throughput | 325,000, 449,000 |
| A forwarding agent's CPU per check, 8,000/s over 1,000 connections, µs | eba8a79: 159 | 129, and 125 at 2429e86 |
| Other callers' failed checks while 5,000 clients connect | | 0 in three runs |

The agent spends 61% of its time in system calls, and 24% in context switches alone. Halving it needs fewer wake-ups.

On two cores of a 32-core VM with 3M grants, the stream capacity was 840,000 checks/s at 6a03d80 against aa159ba's 1,119,000, in one search each at 3% of steal. Their highest rates were 1.23M and 1.28M,
so the difference is mostly where the p99 passes 10 ms. I did not investigate it.
