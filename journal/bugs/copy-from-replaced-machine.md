# A copy from a replaced machine hid a third restored disk

Found by an independent model tester of the recovery fixes.

- **Symptom.** With `max_unconfirmed_outage`, three recent copies of `data/` were restored, one from before its node's replacement, and that machine rebooted. All five voters then allowed a revoked grant. Without the reboot or the setting, the cluster offered `confirm-disks` instead of reporting the loss.
- **Cause.** The saved mark exposed an old disk only by its sync count. A new machine counts from 0, so its predecessor's copy had the higher count, like a current disk whose saved mark lags.
- **Fix.** The saved mark also has the term and index of the latest committed entry that the machine synced under a Raft ID. A log that ends before it is old, and its count is not continued, so the current disk can still be attached. A saved mark that has never had a Raft ID verifies no other disk. The position uses the record's padding, which earlier releases ignore and write as zeros, so it needs no cluster format and also protects an upgrade.
- **Cost.** One lookup in memory for each sync. No further I/O. If a node's first start after the upgrade has the wrong disk, the right one is unverified, because the mark cannot tell it from a predecessor's copy (`TestReattachedDisksNeedConfirmationWithoutASavedCommit`).
- **Rejected.** A machine ID on the disk was designed and not built. It condemns a current disk that ran on another machine and returned, and it misses two forks of a disk on one machine.
- **Test.** `TestDiskOfAReplacedMachineHidesNoThirdRestore`, `TestSavedMarkWithoutAHistoryVerifiesNoDisk`, and two mutants.

A model tester of the fixes noticed that a mark with another machine's key passed its position on to this machine's, so a second restore of that copy counted as verified. The position is now dropped (`TestCopiedDirectoryHidesNoThirdLostDisk`).
