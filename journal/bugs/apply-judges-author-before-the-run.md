# `apply` judged the author of an entitlement by the roles before the run

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A run that gave an author its role again reported that the entitlement refused all requests, and exited with 2. A run that pruned that role exited with 0.
- **Cause.** [The report](adopted-entitlement-depends-on-author.md) read only the stored roles.
- **Fix.** It reads the roles as the plan leaves them. It also accepts an entitlement whose declared terms fit those roles, because one run can narrow both.
- **Test.** `TestApplyJudgesAnAuthorByTheRolesAfterTheRun`
- **Cost.** None.
