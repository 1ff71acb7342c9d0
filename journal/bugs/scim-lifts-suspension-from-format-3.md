# SCIM lifted another provisioner's suspension from before the upgrade

Found by an independent model tester of the SCIM fixes.

- **Symptom.** A routine PUT gave the user her groups back.
- **Cause.** A suspension of format 3 names no provisioner.
- **Fix.** If its user is active, the provider did not make it, so it becomes an admin's.
- **Cost.** A user that a refused rename of format 2 left suspended needs `reinstate-subject`.
- **Test.** `TestProviderDoesNotLiftAnotherProvisionersSuspensionOfFormat3`
