# `apply` turned an invalid entitlement into one that needed no approval

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** An entitlement with approvers and no `required_approvals` is refused. If its only approver was unconfirmed, it was created without approvers.
- **Cause.** The trial saw the item only after the omission.
- **Fix.** An invalid entitlement loses no subject, so the trial refuses it.
- **Test.** `TestOmittedApproverDoesNotMakeAnInvalidEntitlementValid`.
