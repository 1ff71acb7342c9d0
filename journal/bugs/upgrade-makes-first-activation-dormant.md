# The first activation of a user from before format 5 made its rights dormant

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a user that SCIM created inactive under version 0.4.0 lost its roles at its first activation.
- **Cause:** only format 5 set `never_active`, and no migration derived it.
- **Fix:** the migration of format 6 sets it if the user is inactive, and its complete history has no deactivation and no activation.
- **Cost:** a directory that began before format 4, or that has lost data, has no such proof, so an admin still confirms those users.
- **Test:** `TestRepairExemptsOnlyAFirstActivationFromDormancy` in `internal/state/writes/provisioning`.
