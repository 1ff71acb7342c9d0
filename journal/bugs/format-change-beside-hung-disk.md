# The change to format 4 beside a hung disk stopped writes

**Found by** an independent model tester of the [sync leases](../decisions/sync-leases.md).

**How it showed.** Two voters had hung disks or were down when the upgrade ended. The other three committed nothing.

**Cause.** The leader counted a voter that answered rounds, although it would never apply the format and start its sync leases.

**Fix.** Such a voter must also keep up with the log. A disk that hangs just at the change can still cause the wait.

**Test.** `TestFormatWithSyncLeasesCountsNoHungDisk`.
