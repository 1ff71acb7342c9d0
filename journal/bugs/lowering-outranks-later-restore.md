# After a lowered floor, a later restore of an earlier backup ranked below the abandoned cluster

- **Found by:** a model that tested the changes since version 0.5.0. No release has the bug.
- **Symptom:** with one `log_archive_directory` for all three clusters, a backup of the abandoned cluster was accepted without the last cluster's revocations. The last cluster's own backup needed `--log-end`.
- **Cause:** the last cluster's state has no [record of the lowering](lowered-floor-hides-later-archive.md), so its files counted as those of the wrong time.
- **Fix:** a file is of the wrong time only if it has exactly the lowered floor, or a lower one that is still over a minute in the future. A state without the lowering is ordered by its floor if the archive shows that a restore started its cluster after the lowering.
- **Cost:** the order depends on the clock of the machine that reads the archive. If the archive lacks that restore entry, or the last entries of a wrong time that has since passed, some backups are refused without `--log-end`, as in version 0.5.0.
- **Test:** `TestLaterRestoreOfAnEarlierBackupOutranksALoweredFloor`, `TestLoweredFloorOutranksAFileWhoseFloorIsInTheFuture`.
