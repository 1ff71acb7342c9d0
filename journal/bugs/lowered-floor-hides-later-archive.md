# With `log_archive_directory`, the entries of a wrong time outranked the history after a lowered floor

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** while the old files remained and true time was before the wrong one, `confirm-disks --archive` refused current disks, and a new backup needed `--log-end` with that archive. A backup from the wrong time was accepted without any later entry, including revocations.
- **Cause:** `precedesState` and `FindNewestHeader` ordered histories by their floors alone.
- **Fix:** each segment's signed header states when the signer's floor was last lowered, and from which floor. The state already had both times, as the cutoff for tokens. A file with a later lowering than the state never counts as earlier. A file of another cluster with an earlier lowering counts as earlier up to the wrong floor. A later fix [narrowed both rules](lowering-outranks-later-restore.md). Moving the old files aside was rejected, because a repeated restore would silently lack their entries.
- **Cost:** a new field in `LogSegmentHeader`, which version 0.5.0 ignores. That version's files lack it, and are still ordered by their floors.
- **Test:** `TestHistoryAfterALoweredFloorOutranksTheEntriesOfTheWrongTime`, `TestLoweredFloorHidesNoLaterFile`.
