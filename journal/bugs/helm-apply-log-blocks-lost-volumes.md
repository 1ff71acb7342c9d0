# With the Helm chart, `apply-log` kept the voters with lost volumes from starting

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** the init container exited with 2 on each empty volume, so those pods never started and no data loss could be accepted.
- **Cause:** the chart runs the recovery command in every voter's pod, and `apply-log` refused a disk without history.
- **Fix:** the command says that it has applied nothing, creates no store, and succeeds.
- **Test:** `TestApplyLogSkipsAnEmptyDiskAndRefusesTheLogOfARestoredCluster`.
