# `apply` restored a grant to everyone that an admin had revoked

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** The next run created the grant again, and exited with 0.
- **Cause.** The planner took `*` for a stored group that had been deleted, and the revoke for an effect of that deletion.
- **Fix.** `listNamedGroups` omits it.
- **Test.** `TestRevokeByHandOutlastsEveryLaterRun`.
