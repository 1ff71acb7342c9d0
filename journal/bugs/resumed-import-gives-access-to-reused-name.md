# A resumed import gave access to a reused name

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a row for another letter case of a leaver reached the new hire, and a row of a deleted group reached the group that reused its name.
- **Cause:** an import block matched the exact subject, and deleting a group stored none.
- **Fix:** from format 6 an offboarding blocks every letter case, and a deletion blocks the group as a grantee and as the group of a membership.
- **Test:** `TestResumedImportGivesNoAccessToAReusedName` in `internal/state/writes/provisioning`.
