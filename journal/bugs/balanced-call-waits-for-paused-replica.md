# Behind a load balancer, a revoke waited its whole timeout for a paused replica

- **Found by:** a model that tested the fixes of the client for version 0.6.0.
- **Symptom:** a revoke got `OUTCOME_UNKNOWN` after 10 s in a healthy cluster, if the check stream had reached another replica than the gRPC connection.
  The same held for batches and reads, for a batch whose writes a replica refused one by one, and for a revoke during a clock outage.
- **Cause:** the client took an address for one replica, and the check stream for the health of all its connections. Only a call that had returned an error made it probe the gRPC connection, and a call in progress stayed on a replaced one.
- **Fix:** an overdue call and a refused write of a batch also start the probe. A new connection replaces the old one if its replica is in a better state: ready before refusing, and refusing before silent.
  The calls in progress are then repeated on it. A connection with 64 calls gets a second more for the probe, and counts as working if any call succeeds meanwhile, so an overload moves nothing.
- **Test:** `TestEachCallLeavesAFailedReplicaBehindLoadBalancers`, `TestBalancedRevokeLeavesAPausedReplica` and `TestFullConnectionStaysAtAReplicaThatAnswersItsCalls`.
- **Cost:** a cancelable context for each unary call, and up to four probes a second on a connection with overdue calls.
