# `audit export --archive` damaged an earlier export

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** with `>> FILE`, it appended the archive from its first record and exited with 0. The file no longer verified.
- **Cause:** `exportArchive` bypassed `openFile` and `resumeFile`.
- **Fix:** both sources use `runExport`, so `--archive` also accepts `--output`.
- **Test:** `TestExportOfAnArchiveContinuesAnEarlierExport`.
