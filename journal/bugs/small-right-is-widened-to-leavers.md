# A small right of a new hire made `apply` and Terraform give it the leaver's right

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** After an admin gave the new hire a role on one scope, `apply` replaced that by the leaver's. Terraform renewed a membership of one hour to 30 days.
- **Cause.** Only a creation tested for a reused name.
- **Fix.** A change of a role, and Terraform's change of a membership, test for it too. An import accepts the present user.
- **Test.** `TestSmallRoleOfANewHireIsNotWidenedToTheLeavers`, `TestShortMembershipOfANewHireIsNotRenewedAsTheLeavers`.
