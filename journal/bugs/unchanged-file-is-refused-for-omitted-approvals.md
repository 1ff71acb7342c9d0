# `apply` refused an unchanged file whose entitlement omitted its approvals

- **Found by:** a model that tested the fixes for version 0.6.0, before its release.
- **Symptom:** a scheduled run refused the whole file, so it stopped renewing its grants and deny rules. Terraform refused every plan.
- **Cause:** the parser and the provider's validation required `required_approvals` without knowing the stored entitlement.
- **Fix:** `apply` and Terraform's plan refuse the omission only if the entitlement would begin to grant at once.
- **Cost:** in format 6, a program of version 0.5.0 still cannot create such an entitlement, because its explicit 0 is encoded like an omission. `grantd test` has no cluster, and refuses the omission.
- **Tests:** `TestApplyAcceptsOmittedApprovalsOnlyIfTheEntitlementAlreadyNeedsNone`, and `checkRemovedRequester` in `test/terraform`.
