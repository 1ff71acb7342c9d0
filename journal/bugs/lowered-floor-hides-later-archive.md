# Open: with `log_archive_directory`, the entries of a wrong time outrank the history after a lowered floor

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** while the old files remain and true time is before the wrong one, `confirm-disks --archive` refuses current disks, and a new backup needs `--log-end` with that archive. A backup from the wrong time is accepted without any later entry, including revocations.
- **Cause:** `precedesState` and `FindNewestHeader` order histories by their floors.
- **Why it was not fixed:** no fix was attempted. If the restore moved the voter's old files aside, a repetition with that directory as `--archive` would silently lack their entries. A safe fix needs a signed record in the archive that ends the old history, which changes its format. An operator avoids it by moving the directory's files away before the restored voters start.
- **Test:** `TestKnownIssueEntriesOfAWrongTimeOutrankTheHistoryAfterALoweredFloor` is expected to fail.
