# Open: behind a load balancer, a busy client's revokes stay at a replica that is cut off

- **Found by:** a model that tested the fixes of the client for version 0.6.0.
- **Symptom:** with 64 writes in progress, every single revoke failed after 10 s with `NO_QUORUM`, while the same client's grants succeeded.
- **Cause:** `replaceFailedRoute` probes only the first connection, and `selectConnection` returns the second as long as gRPC reports no failure of it.
- **Fix:** none has been tried. The client could redial the second connection after a retryable failure, and retry on the first.
- **Test:** `TestKnownIssueRevocationConnectionStaysAtARefusingReplica` is expected to fail.
