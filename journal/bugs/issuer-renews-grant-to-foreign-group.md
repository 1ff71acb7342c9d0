# An issuer renewed a grant to another tenant's group that it could not issue

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a former member renewed its grant without limit, and its auditor saw the members who joined later.
- **Cause:** a renewal did not authorize the group or the condition.
- **Fix:** with the rule `RenewalsAuthorizeGroups`, grants, delegations and renewals share `checkGroupReferences`.
- **Tests:** `TestRenewalNeedsTheUseOfAnotherTenantsGroup`.
