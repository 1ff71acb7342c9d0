# Open: a node that has not caught up serves its metrics to a revoked credential

- **Found by:** a model, as the remainder of the fix that is linked below.
- **Symptom:** the node refuses the caller's status, because a peer knows the revocation, but serves `/metrics`.
- **Cause:** only the status [asks the peers](restored-node-serves-status.md). The metrics are authenticated by the applied state.
- **Test:** `TestKnownIssueLaggingNodeServesMetricsToARevokedCaller` is expected to fail.
