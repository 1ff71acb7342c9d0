# A new user inherited the role of a seventeenth letter case

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the role survived the deletion of the former user and the reuse of its name.
- **Cause:** `ListCaseVariants` returned only 8 spellings with a role or a suspension.
- **Fix:** from format 6 it returns up to 64 with a role, apart from the suspended ones, and `AddRole` refuses a further one.
- **Test:** `TestNewUserInheritsTheRoleOfNoSpelling` in `internal/state/writes/provisioning`.
