# Terraform reported an entitlement's update as done, and wrote nothing

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** If the only new requester was unconfirmed or reused, the former entitlement stayed, and every later plan showed no change.
- **Cause.** Only a file revoked an entitlement whose update it had to omit.
- **Fix.** The provider does too, and a refresh shows the differences of such an entitlement.
- **Test.** `TestOmittedUpdateEndsTheFormerEntitlement`.
