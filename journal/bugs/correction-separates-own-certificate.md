# A changed external ID separated a user from her own certificate

- **Found by:** a model that tested the [separation of corrected users](corrected-external-id-keeps-users-joined.md), which had caused it. No release had the bug.
- **Symptom:** a provider renamed a user by creating the new account and then deleting the old one, and later changed the `externalId`. The certificate that was linked to the old name then survived her offboarding, and could approve her own request.
- **Cause:** the separation took a deleted user for another human if it had existed beside the corrected one. A rename in that order sends the same requests.
- **Fix:** that part is undone. A person with a deleted user is not separated, even if it also has two present users, because the deleted one may be an earlier account of either.
- **Cost:** if such users are different people, an admin must unlink them.
- **Test:** `TestCorrectedExternalIDKeepsADeletedUserAndItsLinks`.
