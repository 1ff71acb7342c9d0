# Behind a load balancer, a busy client's revokes stayed at a replica that was cut off

- **Found by:** a model that tested the fixes of the client for version 0.6.0.
- **Symptom:** with 64 writes in progress, every single revoke failed after 10 s with `NO_QUORUM`, while the same client's grants succeeded.
- **Cause:** a busy client sends single revocations on a second connection, and `replaceFailedRoute` probed only the first.
- **Fix:** both connections are probed and replaced [in the same way](balanced-call-waits-for-paused-replica.md), each with its own backoff.
- **Test:** `TestRevocationConnectionLeavesARefusingReplica`.
- **Cost:** one more probe after a failed or overdue call, for a client that has been busy.
