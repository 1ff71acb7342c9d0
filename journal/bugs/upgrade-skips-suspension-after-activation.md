# The upgrade did not extend a suspension if SCIM had ever activated the user

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** under version 0.4.0 an admin suspended `alice@` while the directory had `Alice@`, who had once returned from leave. After the upgrade `Alice@` kept her access.
- **Cause:** the migration took any ended suspension of the user for an admin's overruling, although SCIM's activations count too.
- **Fix:** the migration of format 6 extends each admin's suspension to its person. It skips only a name that has passed to another user, a suspension that a replay after a data loss may have repeated, and a former name whose user an admin may have reinstated.
- **Cost:** a user whom an admin reinstated under one spelling or account while another stayed suspended is suspended again.
- **Test:** `TestRepairExtendsTheSuspensionsThatFormat5Missed` in `internal/state/writes/provisioning`.
