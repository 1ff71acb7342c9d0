# A tenant's group from a file became shared

Found by a model that tested version 0.5.0.

- **Symptom.** After the removal of the tenant's role, other tenants saw a group that one file had declared with that role.
- **Cause.** Groups were created before the roles, so the prefix did not exist yet.
- **Fix.** Scopes with a name prefix are added before the groups and action sets.
- **Test.** `TestDeclaredGroupBelongsToTheTenantOfTheSameFile`
