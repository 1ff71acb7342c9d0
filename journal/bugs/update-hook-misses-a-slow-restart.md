# Open: the update hook admits a second release if the first one's check replica restarts for over 2 minutes

Found by the model that fixed [the shorter case](update-hook-ignores-check-replicas.md).

- **Symptom.** One of five voters is down, and the update of one release takes 4 minutes to restart its check replica. The hook of a second release passes meanwhile, and both can then restart a voter.
- **Cause.** Readiness does not distinguish a slow restart from a failed check replica, which must not block other releases.
- **Suggested fix.** Record a release's update in the cluster, as a lease that lasts until its rollout ends.
- **Test.** `TestKnownIssueUpdateIsAdmittedDuringASlowRestartOfACheckReplica` is expected to fail.
