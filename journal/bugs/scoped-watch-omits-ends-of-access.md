# A scoped watch omitted two kinds of change that ended access

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a checker with a scope got no event for the expiry of a membership, or for the revocation of an entitlement that had been narrowed to outside the scope while its grants ran.
- **Cause:** `filterEvents` kept a change outside the scopes only if it had no resource and could end an allow before its expiry.
- **Fix:** it also keeps each change with `cascades` and no resource, and each revocation of an entitlement, with only the kind and `cascades`. That needs no stored data, so it covers entitlements that earlier versions narrowed.
- **Test:** `TestScopedWatchReportsEveryEndOfAccess`, which fails for a kind of change that it does not know.
- **Cost:** a scoped watcher checks its connections again after the revocation of another tenant's entitlement.
