# A corrected external ID left a leaver's certificate working

- **Found by:** a model that tested the [separation of corrected users](corrected-external-id-keeps-users-joined.md), before its release.
- **Symptom:** two users shared an `externalId`, and SCIM deactivated one. After the correction of the other, no offboarding could reach the certificate of the first.
- **Cause:** the active user had kept the linked subjects from being suspended, and the separation did not make up for that.
- **Fix:** the separation suspends the linked subjects of a side without an active user, if the other side has one.
- **Cost:** like a deactivation, the correction is refused if it would suspend the last admin.
- **Test:** `TestCorrectedExternalIDOffboardsTheLinksOfAnInactiveUser`.
