# A late retry of a subject's removal reported "matched nothing"

- **Found by:** a model that tested version 0.6.0 before its release.
- **Symptom:** with an operation ID that was 4 minutes ahead, a retry after 62 minutes omitted a grant that had expired soon after the removal.
- **Cause:** an outcome is kept for an hour after the time of its ID, but a grant only for an hour after its expiry, and each retry counts again.
- **Fix:** such a retry gets `RETRY_WINDOW_CLOSED` once the write is over an hour old. From format 6, the revocation is stored for as long as its
  outcome, because it says whether the write had a clock.
- **Test:** `TestRetryOfAnIDThatWasAheadHasTheOriginalReportOrIsRefused`.
