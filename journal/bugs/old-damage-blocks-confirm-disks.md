# Damage in a superseded generation blocked `confirm-disks --archive` and `apply-log`

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** both refused a directory of `backup follow` whose old generation had a damaged last file, although a restore accepted it. In version 0.5.0, only `apply-log` did.
- **Cause:** only a file in the same subdirectory could bound the damage.
- **Fix:** a later generation with a backup and an intact log file bounds it too.
- **Test:** `TestDamageIsFinalUnlessAnIntactFileBoundsIt`.
