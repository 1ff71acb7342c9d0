# A tenant's issuer joined the groups of a tenant whose prefix started with its own

- **Found by:** a model that tried publicly reported faults of other products on version 0.5.0.
- **Symptom:** the issuer with the prefix `acme-` listed `acme-eu-admins`, added herself, and was allowed on `acme-eu/ledger`.
- **Cause:** `AddRole` looked only at a prefix's last character, and any matching prefix authorizes a name.
- **Fix:** from format 6, a prefix covers the names of a longer one only if the caller's own scopes cover that one's scopes. `AddRole` also refuses a new longer prefix outside the shorter one's scopes,
  because the tenant `acme-eu-` would take over an existing group `acme-eu-ops` of `acme-`, with its grants.
- **The first fix failed:** it only refused overlaps in `AddRole`. A model that tested it got an overlap by removing a scope, and by another binding with the shorter prefix and a wider scope.
  `apply` adds scopes one at a time, so it also removed the role of an outer tenant and could not add it again.
- **Cost:** a rule of format 6. A holder of a shorter prefix loses the names of a nested tenant whose scopes it lacks. Memberships that it has already added stay.
- **Test:** `TestTenantGetsNoNamesOfAnother`, `TestNamesOfANestedTenantFollowTheCallersOwnScopes`.
