# A changed `ttl` made `apply` restore a revoked item that has `not_before`

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** After a change of `default_ttl`, the revoked grants and memberships returned.
- **Cause.** The planner matched the revoked record by its end, which follows from the `ttl` there.
- **Fix.** It compares the end only with `expires_at`, and otherwise the start.
- **Test.** `TestRevokeByHandOutlastsEveryLaterRun`.
