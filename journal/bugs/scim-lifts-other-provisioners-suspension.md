# A profile update lifted another provisioner's suspension

Found by an independent model tester of the connectors.

- **Symptom.** An account that an incident response service had suspended was back in its groups.
- **Cause.** Every suspension by a caller without the admin role counted as the provider's.
- **Fix.** From format 4, a suspension names the provisioner that sent it. To every other one it is an admin's.
- **Test.** `TestProviderDoesNotLiftAnotherProvisionersSuspension`
