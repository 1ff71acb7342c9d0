# A returning site gave up its Raft IDs beside a hung disk

Found by an independent model tester of the promises.

- **Symptom.** A site was away for over T, and the disk of one of the other three hung. When the site returned, four voters were healthy, but no revoke succeeded, and `confirm-disks` was refused.
- **Cause.** The three still held leases, so they counted as a majority that can admit a rejoin.
- **Fix.** A fenced voter counts only those that complete a sync for it. It otherwise keeps its ID and offers `confirm-disks`. Its probes now carry the confirmation, because voters with a leader ask for no status.
- **Cost.** 100 to 200 ms more before a fenced voter rejoins.
- **Test.** `TestReturningSiteKeepsItsRaftIDsBesideAHungDisk`, with a mutant.
