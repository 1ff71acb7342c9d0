# An issuer ended a delegation outside its scopes by removing a delegate

- **Found by:** two models that tested the fixes for version 0.6.0, before its release.
- **Symptom:** after an admin had narrowed an entitlement into an issuer's scopes, that issuer removed a delegate, which revoked a delegation on another resource.
- **Cause:** the update authorized the requests that it ends, but not the delegations.
- **Fix:** `authorizeEndOfAccess` covers both.
- **Test:** `TestIssuerEndsNoDelegationOutsideItsScopesByRemovingADelegate`.
