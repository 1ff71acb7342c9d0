# Open: behind a load balancer, a revoke waits its whole timeout for a paused replica

- **Found by:** a model that tested the fixes of the client for version 0.6.0.
- **Symptom:** a revoke got `OUTCOME_UNKNOWN` after 10 s in a healthy cluster, if the check stream had reached another replica than the gRPC connection.
- **Cause:** `invokeMethod` reports a route failure only after the call has returned, and the probes use the healthy check stream.
- **Fix:** none has been tried. An overdue call could report the failure, and be repeated on the new connection.
- **Test:** `TestKnownIssueBalancedRevokeWaitsForAPausedReplica` is expected to fail.
