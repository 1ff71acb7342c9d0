# An issuer ended running access outside its scopes through a narrowed entitlement

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after an admin had narrowed an entitlement from `db/**` to `db/orders/**`, an issuer of the latter revoked it, which ended running access on `db/payments/1`. Removing the requester did the same.
- **Cause:** the write was authorized only by the entitlement's present resources.
- **Fix:** with the rule `IssuersEndOnlyAccessInTheirScopes`, a scoped issuer's write is refused if it would end an active request outside its scopes.
- **Cost:** a rule of format 6. Until that access ends, only an admin or a wider issuer can revoke the entitlement. The test covers the first 20,000 active requests.
- **Test:** `TestIssuerEndsNoAccessOutsideItsScopesThroughANarrowedEntitlement`.
