# A replica ignored a damaged MANIFEST that an export had found

- **Found by:** an independent model tester of disks.
- **Symptom:** every backup failed, while the replica kept serving and logged nothing.
- **Cause:** Pebble does not mark that error as corruption.
- **Fix:** as at an open, any failure of a checkpoint that the operating system did not report marks the store corrupt. So does a missing file.
- **Cost:** none.
- **Tests:** `TestDamageWithValidTableChecksumsIsCorruption`, `TestFullDiskIsNamedByImportAndIsNoCorruptionForExport`.
