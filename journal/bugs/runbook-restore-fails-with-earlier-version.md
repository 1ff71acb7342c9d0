# The runbook's restore failed on the way back to version 0.5.0

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** after the format had risen, the restore of a backup from before the upgrade failed on each voter at the entry that raised it. `replay-audit` of version 0.5.0 then refused a field of the export.
- **Cause:** the runbook passes the old data directory to `--archive`, whose log continues into the newer format. The manual named neither the `--log-end` for that, nor the version for the replay.
- **Fix:** the manual's table of refusals has both steps. The failing program is the released one, so no change of the code can help.
- **Test:** none in the suite. The model that found it ran these steps, and a later upgrade.
