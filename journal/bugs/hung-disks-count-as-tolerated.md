# Hung disks counted as available voters

Found by a model that tested version 0.5.0.

- **Symptom.** The syncs of two of six voters hung. The status reported two tolerated failures, no alert fired, and the next single failure stopped all writes.
- **Cause.** The status and the leader's decision on a reduction counted every voter that answers lease rounds, which needs no disk.
- **Fix.** A voter that has applied none of the waiting entries for 5 s counts as failed in `tolerated_failure_count`, and as silent for a reduction. As before, a reduction needs four voters that have synced the log, and `spec/resize.pml` does not assume that the removed voters are silent. A standby returns only once it has applied the log.
- **Cost.** Two voters that take over 6 s for one apply become standbys until they have caught up.
- **Tests.** `TestHungDisksCountAsFailedVotersInTheStatus`, and `TestHungDisksCauseAReduction` with a mutant.
