# The last approver of an extension could not revoke it

- **Found by:** an independent model tester of the model.
- **Symptom:** the revoke got `PERMISSION_DENIED`.
- **Cause:** an extension keeps the grant's issuer, and only that approver was accepted.
- **Fix:** from format 4, the last approver of the grant's present request is accepted too.
- **Cost:** none.
- **Tests:** `TestLastApproverOfAnExtensionCanRevokeIt`.
