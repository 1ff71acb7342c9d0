# A restored node served its status to a revoked certificate

- **Found by:** a model that reviewed an earlier version.
- **Symptom:** until it had caught up, such a node gave its status and metrics to a credential that was revoked after its disk's copy. It decided no check or write.
- **Cause:** those two calls are authenticated by the applied state, because they must work without a quorum.
- **Fix:** version 0.5.0 withholds the details of that status: see [the trust record](../decisions/trust-record.md). Now a node that may lack revocations also asks the reachable voters about the caller, and refuses the status if a ready one refuses the credential.
- **Cost:** a new field in the request for a peer's status. Such a status takes three more round trips, and up to 1 s if a peer is silent. The answer is reused for 1 s.
- **What remains:** the metrics, a node with [more callers than it can ask about](status-calls-block-recovery.md), and a node that reaches no ready voter. The latter has the same disk, files and messages whether or not the certificate was revoked later. If it was not, the runbook needs that status:
  it holds the subject that `confirm-disks` requires. So no rule refuses only the revoked caller.
- **Failed attempt:** with `GetStatus` refused while the replica is `RECOVERING`, five real nodes never started: `confirm-disks` failed with "no node gives its status".
- **Tests:** `TestReplicaThatIsBehindRefusesItsStatusToACallerThatAPeerRefuses`, `TestRestoredNodeTrustsNoRemovedAuthorityAndShowsARevokedCertificateNoDetails`.
