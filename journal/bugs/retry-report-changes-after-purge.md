# The retry of a removal changed after a purge

- **Found by:** an independent model tester of the storage.
- **Symptom:** "already revoked" became "had already expired", and a counted membership disappeared.
- **Cause:** the report was derived from records that an earlier removal had scheduled for the purge.
- **Fix:** from format 4, `Revoke` stores its report. A subject's revocation counts nothing that an earlier write ended.
- **Cost:** see `revocation-without-clock-is-purged-early.md`.
- **Tests:** `TestRetryKeepsItsReportAfterThePurgeOfAnEarlierRemoval`.
