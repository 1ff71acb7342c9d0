# Process crashes in a cold start needed an operator

- **Found by:** an independent model tester of storage.
- **Symptom:** three replicas that crashed during a cold start waited for `confirm-disks`, although no machine had rebooted.
- **Cause:** a disk without a Raft ID was proved current only in its process's memory.
- **Fix:** the witness's page keeps that proof in one byte after the links. The next process uses it if the page's mark names the disk.
- **Cost:** none.
- **Tests:** `TestCrashesInAColdStartNeedNoOperator` and `TestCrashAfterARebootProvesNoDisk`.
