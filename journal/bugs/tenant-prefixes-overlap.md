# A tenant's issuer joined the groups of a tenant whose prefix started with its own

- **Found by:** a model that tried publicly reported faults of other products on version 0.5.0.
- **Symptom:** the issuer with the prefix `acme-` listed `acme-eu-admins`, added herself, and was allowed on `acme-eu/ledger`.
- **Cause:** `AddRole` looked only at a prefix's last character, and any matching prefix authorizes a name.
- **Fix:** from format 6, `AddRole` refuses a prefix that starts with a bound one, or the reverse, unless the shorter prefix's scopes cover the longer one's.
  Letting the longest prefix win would not do: the new tenant `acme-eu-` would take over an existing group `acme-eu-ops` of `acme-`, with its grants.
- **Cost:** a rule of format 6. Prefixes that already overlap stay, so the upgrade steps tell the operator to look for them.
- **Test:** `TestTenantGetsNoNamesOfAnother`, `TestNestedTenantStaysWithinTheScopesOfItsParent`.
