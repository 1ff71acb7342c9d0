# A restored node serves its status to a revoked certificate

An earlier model's review had listed it. It is open.

- **Symptom.** Until it has caught up, such a node gives its status and metrics to a credential that was revoked after its disk's copy. It decides no check or write.
- **Cause.** Those two calls are authenticated by the applied state, because they must work without a quorum.
- **Why it stays.** A restored node that reaches no quorum has the same disk, files and messages whether or not the certificate was revoked later. If it was not, the runbook needs that status:
  it holds the subject that `confirm-disks` requires. So no rule refuses only the revoked caller.
- **Failed attempt.** With `GetStatus` refused while the replica is `RECOVERING`, five real nodes never started: `confirm-disks` failed with "no node gives its status".
- **Partial fix, rejected on paper.** Refusing both calls while a node rejoins a live cluster would blind `status`, `doctor` and the alerts to a stuck rejoin, and leave the time before it finds that cluster.
- **Not tried.** A node that reaches a current peer could ask it about the caller. The argument above covers only a node that reaches none.
  It needs a new peer message, which earlier releases would not answer, and protects only the status and the metrics.
- **Test.** `TestKnownIssueRestoredNodeServesItsStatusToARevokedCertificate`.

Version 0.5.0 withholds the details of that status: see [the trust record](../decisions/trust-record.md).
