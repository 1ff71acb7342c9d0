# The update hook admitted a second release while the first restarted its check replicas

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** One of five voters was down. A release passed its hook, and took 32 s to restart its check replica, which has the highest ordinal. The hook of a second release passed meanwhile. Both then restarted a voter, and checks failed with `NO_QUORUM`. A script stood in for the StatefulSet controller.
- **Cause.** `update_hook.yaml` passed only the voters, so `waitForSpareVoter` could not see an update that had not reached one.
- **Fix.** The hook also polls the check replicas of the other releases. A change of their readiness restarts the stable period, which lasts 2 minutes while one is not ready.
- **Test.** `TestUpdateWaitsWhileAnotherRestartsItsCheckReplica`, `TestAbsentCheckReplicasBlockNoUpdate`
- **Cost.** A check replica that has failed, or is not installed yet, delays the updates of other releases by 100 s. The hook cannot tell it from a restart of over 2 minutes, so [that case is open](update-hook-misses-a-slow-restart.md).
