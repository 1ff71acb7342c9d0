# Sessions did not leave a silent replica behind a load balancer

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** with one paused replica, a revoked session ran for 4.6 s, and the valid ones then ended.
- **Cause:** the client opened its new stream on the same connection.
- **Fix:** if the only address that has ever answered falls silent, the client tries a new handshake. If that completes while the old connection stays silent, checks, calls and streams move to new connections.
- **Test:** `TestSessionLeavesASilentReplicaBehindALoadBalancer`.
