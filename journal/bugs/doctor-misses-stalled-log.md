# `doctor` found no problem while three disks hung

- **Found by:** an independent model tester of the core.
- **Symptom:** no revoke committed, all five nodes were ready, and `doctor` exited with 0.
- **Cause:** heartbeats and leases need no disk, and no rule tested whether the log advances.
- **Fix:** a floor that trails the time by 5 s is `log_stalled`. The status has the age of the running sync, so `disk_stalled` names the disks.
- **Cost:** none.
- **Tests:** `TestStalledLogIsAFindingWhileEveryNodeIsReady`.
