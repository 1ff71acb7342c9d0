# Recent snapshots of three machines silently lost writes

- **Found by:** a model's check of the first release; an independent model tester of rollbacks reproduced it on processes.
- **Symptom:** five machines that were restored from snapshots a few seconds old started cold by themselves, and allowed a revoked grant. One snapshot beside two empty disks did the same.
- **Cause:** a floor under two minutes old verified a disk. A reboot and a restore to that instant leave the same state, so no rule of the nodes can tell them apart.
- **Fix:** a recent floor counts only on a node whose operator has set `max_unconfirmed_outage` or `saved_mark_beyond_restore`. To a coordinator of an earlier release, an unproved disk reports an unfinished replacement instead.
- **Cost:** by default, three overlapping reboots, lost disks or long freezes need `confirm-disks`, and so `ca.key`.
- **Tests:** `TestRecentSnapshotsBlockTheColdStart`, `TestShortPowerLossNeedsOneConfirmationByDefault` and, on processes, `TestShortPowerLossNeedsAnOperatorByDefault`. Half of the seeds from 2,000,000,000 on use the new default, with an operator who confirms whenever that is true. The earlier scenarios and the dev cluster run unchanged under the declaration. `TestRunbook` uses the default, so it now requires the refusal and the confirmation at two more points.

A new setting for the declaration was built first, and dropped because earlier releases do not know it, which would complicate a rollback.

The new default exposed a second fault: two voters that ignored a rebooted third accepted `confirm-disks` without an effect, and the cold start then waited for another. They now offer it only if three voters have a Raft ID (`TestConfirmationIsOfferedOnlyIfItRestoresService`).
