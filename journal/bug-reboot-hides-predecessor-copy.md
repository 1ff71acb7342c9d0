# A reboot hides the copy from a replaced machine (open)

Found by an independent model tester of the recovery's fixes.

- **Symptom.** With `max_unconfirmed_outage` set, three recent copies of data directories lose a revoke silently, if one is from before its node's replacement and that machine also reboots.
- **Cause.** Each machine counts its syncs from 0, and a lagging saved mark cannot tell a predecessor's higher count from its own later syncs.
- **Remains.** No fix is built. The disk could store the identity of its machine. Without the reboot or the setting, the cluster asks for `confirm-disks` where it could report the loss; that advice now also names restored data directories.
- **Test.** `TestKnownIssueRebootHidesTheDiskOfAReplacedMachine`
