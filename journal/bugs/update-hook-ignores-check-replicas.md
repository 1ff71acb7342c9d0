# Open: the update hook admits a second release while the first restarts its check replicas

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** One of five voters is down. A release passes its hook, and takes 32 s to restart its check replica, which has the highest ordinal. The hook of a second release passes 25 s after the first. Both then restart a voter, and checks fail with `NO_QUORUM`. A script stood in for the StatefulSet controller.
- **Cause.** `update_hook.yaml` passes only the voters, so `waitForSpareVoter` cannot see an update that has not reached one.
- **Suggested fix.** Pass the check replicas too. Count their readiness in the stable period, and require one more ready voter for each other release with a check replica that is not ready.
- **Test.** `TestKnownIssueUpdateIsAdmittedWhileAnotherRestartsItsCheckReplica` is expected to fail.
