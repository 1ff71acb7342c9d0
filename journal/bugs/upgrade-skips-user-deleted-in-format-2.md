# The upgrade did not extend the suspension of a user that version 0.2.0 had deleted

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the grants of another letter case of the deleted user kept allowing.
- **Cause:** the migration recognized a former user only by a history, which format 2 did not store.
- **Fix:** the migration of format 6 also ends the letter cases of a suspended e-mail address that no present user has.
- **Test:** `TestRepairExtendsTheSuspensionsThatFormat5Missed` in `internal/state/writes/provisioning`.
