# A restore to a time silently ended at an earlier recovery

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after a restore to an earlier time or an accepted data loss, `--until` with a later time exited with 0 and ended at the fork. Grants that were revoked between the two times allowed again.
- **Cause:** `selectChainByTime` took the lowest index at which any history has an entry after the time, and never looked for a fork. That entry needed no trusted signature either.
- **Fix:** the search fails if another history has an entry up to the time that the selected chain lacks, or a gap that can hide one. The error names the `--log-end` of each history, and that flag now combines with `--until`. The entry that proves the end needs a trusted signature.
- **Test:** `TestRestoreUntilATimeRefusesAFork` and `TestRestoreUntilATimeRequiresATrustedLaterEntry`.
