# An import after a restore created revoked grants again

- **Found by:** the manual had admitted it, and an independent model tester of the restore reproduced it.
- **Symptom:** the repeated import revived a revoked row, and the row of a revoked subject.
- **Cause:** the replay repeated only writes of the class `REVOCATION`, so the import's keys and its horizon stayed lost.
- **Fix:** format 4 has `RecordImport`, which stores those without a grant. The replay sends it for the horizon and for each revoked row. A test now requires
  every kind of write to be replayed, or to have a reason.
- **Cost:** the replay holds the lost imported rows in memory. A cluster that is restored with an earlier release lacks the write.
- **Rejected:** importing each row and revoking it, because an interrupted replay would leave it live.
- **Tests:** `TestRepeatedImportRevivesNothingAfterAReplay`, `TestEveryKindOfWriteIsReplayedOrHasAReason`.
- **Review:** a new independent model tester found that a removed member returned if the backup lacked its group. `RecordImport` now also carries
  removals of members and deletions of groups: `TestRepeatedImportRevivesNothingOfALostGroup`.
