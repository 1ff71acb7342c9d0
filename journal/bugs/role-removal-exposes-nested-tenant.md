# While a nested tenant had no role, the outer tenant's issuer joined its groups

- **Found by:** a model that checked a history of requests against the promises on name prefixes.
- **Symptom:** after the last role with the prefix `acme-eu-` was removed, as the manual prescribes for lowering `--max-ttl`, the issuer with `acme-` listed `acme-eu-admins` and added herself.
  She kept that access when the role returned. If only admins had created the tenant's groups, `role add` also refused to give the role back.
- **Cause:** the [separation of nested prefixes](tenant-prefixes-overlap.md) knew only the scopes of present bindings, although the groups and their grants outlast those.
- **Fix:** from format 6, each scope that a binding with a prefix loses is stored. The holder of a shorter prefix must cover those too, and the prefix can always get them back.
- **The first fix was incomplete:** a model that tested it removed the outer tenant's role instead. A new nested prefix then took its groups. `role add` now counts the former scopes of a shorter prefix that has no present ones.
  Counting them beside present ones let a lost scope admit a nested prefix, which the same model found (`TestLostScopeOfAPresentTenantAdmitsNoNestedPrefix`).
- **Still open:** while the outer tenant has no role, a scope that it will not get back admits a nested prefix. Another model reached that with one `apply`. Refusing every nested prefix in that gap would also refuse valid files,
  and looking for existing names needs a scan that apply must not make. Neither was built. `TestKnownIssueLostScopeOfATenantWithoutARoleAdmitsANestedPrefix` is expected to fail.
- **Cost:** a former prefix refuses new, longer ones with other scopes, as a present one does. Each former scope keeps one key for good. To hand the names to the outer tenant, an admin gives it the longer prefix. Scopes that were removed before format 6 are not known.
- **Test:** `TestNestedTenantKeepsItsNamesWithoutItsRole` and `TestNewPrefixTakesNoNamesOfATenantWithoutItsRole` failed before their fixes. `TestFormerPrefixReturnsOnlyWithItsScopesOrToItsOuterTenant` covers its limits.
