# `apply` restored a revoked grant that two items declared with different reasons

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** The second run after the revoke created one of them again.
- **Cause.** Both items shared a marker with the digest of one reason, so the other item seemed to have changed.
- **Fix.** Each reason has a marker of its own, and only the marker of a reason that the file no longer declares shows a change.
- **Test.** `TestRevokeByHandOutlastsEveryLaterRun`.
