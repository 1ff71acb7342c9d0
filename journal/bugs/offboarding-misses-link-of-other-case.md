# An offboarding missed a certificate that was linked to another letter case

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** an admin linked `oidc:alice`, and SCIM later created or renamed a user to `Alice`. Its deactivation left the certificate working.
- **Cause:** the link was stored under the exact name, which `planPerson` did not look up.
- **Fix:** format 6 indexes linked subjects by their lowercase form, and `planMerges` joins their people. The migration joins those that exist, and completes their offboarding.
- **Test:** `TestOffboardingCoversALinkOfAnotherLetterCase` and `TestRepairExtendsTheSuspensionsThatFormat5Missed` in `internal/state/writes/provisioning`.
