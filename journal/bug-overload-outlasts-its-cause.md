# Five open effects of overload

The models that ran the load tests had recorded each of them. None gives a wrong answer.

| Effect | Cause | Why it is open | Expected failure |
|---|---|---|---|
| JSON checks collapse | Each timeout closes an HTTP/1.1 connection, and its handshake takes the time that the checks lack. | [Two limits on handshakes](overload-order.md) gained nothing. Resumption would keep the key exchange, and depends on the wall clock. | `TestKnownIssueCongestedLoopLetsRequestsTimeOut` |
| JSON and gRPC recover slowly | A call's timeout starts when it is read, so a backlog in the sockets is decided after its callers have left. | The server cannot see how long a request has waited, and a refusal costs as much as an answer. [Refusing by the connection's wait](overload-order.md) was slower. | `TestKnownIssueBacklogIsDecidedAfterItsTimeouts` |
| A bulk load slows others' revokes | A revoke passes the queue, but follows the unreleased window in the log. | A smaller window [slows the load](bulk-pacing.md). No other was tried. | `TestKnownIssueRevokeWaitsForAWindowOfAnotherCallersWrites` |
| A slow relay multiplies the leader's traffic | After 100 ms the leader sends to each check replica. | A slow relay cannot be told from a dead one in that time, and a longer timeout costs those replicas their leases. Check replicas would have to relay, which is a new protocol. | `TestKnownIssueSlowRelayMultipliesTheLeadersTraffic` |
| A paused agent fails its callers | They know only its socket. | A paused process can do nothing. A fallback needs a second agent or credentials in each caller. | `TestKnownIssuePausedAgentFailsItsCallers` |
