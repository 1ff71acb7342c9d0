# An offline backup refused over 128 MiB of unapplied log

- **Found by:** an independent model tester of disks.
- **Symptom:** the verification failed with an error that read like corruption.
- **Cause:** the backup's log was read with the limit of a transfer between replicas.
- **Fix:** a backup has that limit only for each entry.
- **Cost:** the log is held in memory.
- **Tests:** `TestBackupLoadsMoreLogThanATransferMayHave`.
