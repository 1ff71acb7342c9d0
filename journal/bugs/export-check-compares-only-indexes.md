# The check of the audit export passed although the confirmed disks lacked a revoke

Found by an independent model tester of the recovery fixes.

- **Symptom.** `confirm-disks --audit-export` accepted snapshots of an abandoned history, and a memory image while the holders of the revoke were cut off.
- **Cause.** It took the highest log index of any voter that answered the command.
- **Fix.** The log must also reach the export's floor, and only the voters that the waiting ones reach count.
- **Cost.** A waiting node reads its unapplied log for each status.
- **Test.** `TestOnlyAWaitingVoterOfTheExportsHistoryCoversIt`.
