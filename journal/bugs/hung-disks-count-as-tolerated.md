# Hung disks counted as available voters in the status

Found by a model that tested version 0.5.0.

- **Symptom.** The syncs of two of six voters hung. The status reported two tolerated failures, no alert fired, and the next single failure stopped all writes.
- **Cause.** The status counted every voter that answers lease rounds, which needs no disk.
- **Fix.** A voter that has applied none of the waiting entries for 5 s counts as failed in `tolerated_failure_count`.
- **Still open.** Two hung disks cause no reduction, so a third failure stops writes until one of them works. Stopping both replicas before that causes the reduction. A reduction would remove two voters that still answer rounds, which `observeSilence` excludes on purpose.
- **Tests.** `TestHungDisksCountAsFailedVotersInTheStatus`, and `TestKnownIssueTwoHungDisksCauseNoReduction` for the open part.
