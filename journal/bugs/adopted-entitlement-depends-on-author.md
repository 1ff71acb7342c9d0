# `apply` reported no change for an entitlement whose author had left

Found by a model that read the code of `apply`.

- **Symptom.** A file declared an entitlement that an issuer had defined. Once that issuer lost the role, the entitlement refused every request, and `apply` found no difference.
- **Cause.** The cluster sets the author, so a plan ignored it.
- **Fix.** A run names such an entitlement and exits with 2, as for any other access that an admin has taken. With `--restore-revoked` it replaces the entitlement, which then has no author. A first attempt updated it instead, but the cluster deliberately keeps the author through an admin's update. Terraform warns of the refusal that the list has, as it does of every right that is not in force, and `-replace` replaces the entitlement.
- **Still open.** A run does not notice the end of an author's certificate, on which an issuer through a credential group depends, and neither does Terraform. The list of entitlements has no refusal for that case, because another member of the group can still approve a request.
- **Test.** `TestApplyReportsAnEntitlementWhoseAuthorHasLeft` and `TestPlanReportsAnImportedEntitlementWhoseAuthorHasLeft`. `TestKnownIssueListHasNoRefusalForAnEntitlementWhoseAuthorsCertificateHasEnded` is expected to fail.
- **Cost.** None for entitlements that a file has created.
