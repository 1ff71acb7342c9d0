# A replica without space for a second state fetched images without a pause

- **Found by:** an independent model tester of disks.
- **Symptom:** 159 transfers failed in 45 s, and the status said that no action was needed.
- **Cause:** the error was only logged.
- **Fix:** the status and `doctor` name the space, and the next attempt waits 10 s. `doctor` warns while the free space is below the state's size. The damaged stores still stay, because they can hold the last copy of a write.
- **Cost:** up to 10 s after space is freed.
- **Tests:** `TestTransferWithoutDiskSpaceIsReportedAndRetriedSlowly`, `TestDiagnoseWhatADevClusterCannotInject`.
