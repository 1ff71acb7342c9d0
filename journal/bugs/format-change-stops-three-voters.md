# The change to format 4 stopped three voters

**Found by** an independent model tester of the [sync leases](../decisions/sync-leases.md).

**How it showed.** All voters were upgraded, and site a was down. The upgrade or removal of the last check replica raised the format, and the three voters then waited for a fourth.

**Cause.** The leader counted the remembered formats of the dead voters. Sync leases start without any lease, and three voters cannot restore them.

**Fix.** The leader raises the format to 4 only while three other voters answer its rounds. A second failure within about 0.5 s of that change can still cause the wait.

**Cost.** With two voters down, format 4 waits for one of them.

**Test.** `TestFormatWithSyncLeasesWaitsForFourVoters`.
