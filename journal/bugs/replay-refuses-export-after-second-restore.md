# `replay-audit` refused the export after a second restore of one backup

- **Found by:** an independent model tester of the restore.
- **Symptom:** the export of the first restored cluster was refused, so its revocations were not repeated.
- **Cause:** both restores write identical records, so the fork follows the data-loss record.
- **Fix:** a fork is also accepted if no write lies between a shared data-loss record and it.
- **Cost:** none.
- **Rejected:** a history ID in the record, which would not help with a backup of an earlier format.
- **Tests:** `TestReplayAcceptsTheExportOfAnEarlierRestore`.
