# Behind a load balancer, a client stayed at a failed replica

- **Found by:** a model that tested the fixes for version 0.6.0.
- **Symptom:** with a replica that was cut off, checks failed with `NO_QUORUM` for as long as the partition lasted. With a paused replica that had only the client's gRPC connection, sessions and calls stayed there for about 15 s.
- **Cause:** only a silent check stream made the client open new connections.
- **Fix:** after a refusal, a failed call or an overdue stream, a client with one address sends a heartbeat on its gRPC connection. If that fails and a new connection reaches a ready replica, the client keeps the new one. A refused check stream is replaced too.
- **Test:** `TestEachConnectionLeavesAFailedReplicaBehindALoadBalancer` and `TestClientBacksOffWhileItsOnlyReplicaRefuses`.
- **Cost:** while its whole cluster refuses, such a client makes a handshake about every 2 s.
