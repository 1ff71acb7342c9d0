# Five open effects of overload

The models that ran the load tests had recorded each of them. None gives a wrong answer.

| Effect | Cause | Why it is open | Expected failure |
|---|---|---|---|
| JSON checks collapse | Each timeout closes an HTTP/1.1 connection, and its handshake takes the time that the checks lack. | Pacing, below, ends the cycle only where the replica has spare capacity. Resumption would keep the key exchange, and depends on the wall clock. | `TestKnownIssueCongestedLoopLetsRequestsTimeOut` |
| JSON and gRPC recover slowly | Clients send their queued calls in the order of arrival. | The server cannot see that queue. It now [drops its own expired backlog](revoke-behind-own-checks.md) (`TestBacklogIsNotDecidedAfterItsTimeouts`), but gRPC recovered in 2.3 s against 2.7, in one run each. | `TestKnownIssueCongestedLoopLetsRequestsTimeOut` |
| A bulk load slows others' revokes | A revoke passes the queue, but follows the unreleased window in the log. | A smaller window [slows the load](#a-shorter-queue-of-writes), and still misses the documented time. | `TestKnownIssueRevokeWaitsForAWindowOfAnotherCallersWrites` |
| Slow relays multiply the leader's traffic | After 100 ms the leader sends to each check replica. The case of one slow voter among two [is fixed](check-replicas-return-to-slow-relay.md). | A slow relay cannot be told from a dead one in that time, and a longer timeout costs those replicas their leases. Check replicas would have to relay, which is a new protocol. | `TestKnownIssueSlowRelayMultipliesTheLeadersTraffic` |
| A paused agent fails its callers | They know only its socket. | A paused process can do nothing. A fallback needs a second agent or credentials in each caller. | `TestKnownIssuePausedAgentFailsItsCallers` |

## Pacing the reconnections

Hosts that close over an eighth of their connections before the first answer now share a quarter of the cores for handshakes. They reconnect more slowly, also if the replica is idle.
A one-core replica with 8,000 JSON checks/s from 480 clients was paused for 3.5 s, once for each build.

| Build | Failed checks after the pause | Recovery, s |
|---|---|---|
| Unchanged | 106,391 | 17 |
| Status 503 for the first eight checks of a connection on its loop | 106,768 | Over 14 |
| 300 handshakes a second for all hosts | 65,346 | 13 |
| **Paced by host and by measured cost** | 43,469 | 9 |

The tester's script still fails 81% of its checks. It gives the replica 0.6 of a core, and those checks take 0.55 to 0.6 without any handshake.
The tests are `TestOnlyHostsThatAbandonChecksHaveTheirHandshakesPaced` and `TestHandshakeWaitsForThePacerAfterAnAbandonedCheck`.

## Attempts that were not kept

Each was a scratch build on four cores of a shared machine.

**JSON checks.** A scaled copy of the tester's load sent 80,000 checks in 20 s to a replica with 0.39 of a core. The builds alternated.

| Build | Failed checks | Errors among them |
|---|---|---|
| Unchanged | 60,491 and 49,026 | 25,627 and 41,870 |
| At most 100 handshakes a second | 59,938 and 70,999 | 311 and 40,436 |
| Status 503 at once, for 0.5 s after a slow handshake, to empty the client's queue | 80,055 and 79,586 | 69,031 and 69,228 |

**Recovery.** Unary gRPC checks were refused once their connection had had a backlog for a second. In one run each of `bench --workload overload`, the recovery took 0.8 s instead of 0.5,
and 20,000 checks a second were in time instead of 57,000. The generator was saturated in both. Nothing was tried for JSON or batches.

**Relays.** With a timeout of 500 ms, each check replica got 16 entries directly instead of 60. But six cases of `TestChecksStayLocalWhileARelayFails` failed: after a relay's crash, its check replicas answered `LAGGING`.
With a check replica as a substitute relay, each got 33. One of those cases failed, and so did a broken link between check replicas, which the leader cannot see. Direct sending trades bandwidth for their checks.

**Agents.** Behind nginx, a second agent as a `backup` with a read timeout of 100 ms cut the longest request of a pause from 1,004 to 104 ms. With the shipped 4 s it changed nothing.
That timeout would fail every check that waits for a stalled write, which takes up to 0.8 s. It also helps only nginx, and only if the operator runs two agents.

## Serving every connection within a second

A scratch build lowered `starvationDelay` from 4 s to 0.5 s and `sweepInterval` from 1 s to 0.25 s, so that no connection stays unread until its client's timeout of 3 s.
The tester's load of about 160,000 JSON checks ran on an otherwise idle VM with 32 AMD EPYC cores, in three alternating pairs.

| Build | Failed checks, % |
|---|---|
| Unchanged | 84, 72, 85 |
| Served within 0.75 s | 85, 72, 74 |

The ranges overlap, so the change was not kept. Session resumption was again not tried: `crypto/tls` judges a ticket by the wall clock, and a default Go client stores no tickets.

## A shorter queue of writes

A scratch build lowered the pacer's target delay from 175 to 50 ms, and from 50 to 25 ms while others write. It also halved the least window of single writes, and let that cover 250 ms of throughput instead of 400.
Each row is one seed of the simulator, with round trips of up to 75 ms. Without a load, a revoke from site c took 90 ms. [The limits](../../docs/limits.md#distances) state 120 ms.

| Load | Longest revoke, ms: unchanged, changed | Throughput: unchanged, changed |
|---|---|---|
| 29,000 grants in batches, 25 µs to apply each | 170, 170 | 21,000/s, 8,300/s |
| The same with 200 µs | 320, 175 | 4,100/s, 2,500/s |
| 16,000 single grants at three times the capacity | 750, 560 | 6,514 granted, 5,866 |

No row reaches 120 ms, and `TestBulkLoadCostsASlowVoterNoLease` failed because the load became too slow. The change was not kept.
Every replica must apply the entries before a revoke, so a queue that keeps the slowest replica busy through jitter is also a delay for the revoke.
