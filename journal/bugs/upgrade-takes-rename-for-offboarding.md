# The upgrade suspended the certificate of a renamed, active user

- **Found by:** a model that tested the upgrade to version 0.6.0, before its release.
- **Symptom:** after a rename and a `person unlink` of the new name in format 5, the upgrade suspended the subject that was linked to the former name, and revoked its grants.
- **Cause:** the migration took the suspension of a former name in a person without users for an offboarding.
- **Fix:** it skips a former name whose user still exists. If that user is inactive, its present name leads to the links.
- **Test:** `TestUpgradeDoesNotTakeARenameForAnOffboarding`.
