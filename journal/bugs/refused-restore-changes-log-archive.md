# A refused restore wrote into `log_archive_directory`

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** another copy of the applied log stayed there.
- **Cause:** the restore removed only the directories that it had created.
- **Fix:** it also removes the log files that it has written.
- **Test:** `TestRefusedRestoreLeavesTheLogArchiveDirectoryUnchanged`.
