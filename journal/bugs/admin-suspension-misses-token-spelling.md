# An admin's suspension of a SCIM user missed the spelling of its tokens

- **Found by:** an independent model tester of the connectors and elevation.
- **Symptom:** after the suspension of `oidc:Alice@example.com`, the token of `alice@example.com` kept its access and got break-glass.
- **Cause:** only SCIM's own offboarding covered the other spellings.
- **Fix:** from format 4, the suspension of a user's subject does too, and the reinstatement ends that. The protection of the last admin includes those spellings.
- **Cost:** one read of the directory for each suspension, and for a user the work of an offboarding. Not measured. The result's counts are those of the named spelling.
- **Not covered:** the suspension of a spelling that is not the directory's stays exact. Otherwise the replayed suspension of a former spelling would refuse the active user.
- **Test:** `TestAdminsSuspensionOfAUserCoversEverySpelling`.
