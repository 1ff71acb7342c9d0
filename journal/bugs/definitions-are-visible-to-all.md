# Any caller read every condition, and another tenant's action set by name

- **Found by:** a model that reviewed the isolation of tenants.
- **Symptom:** a caller without a role or a grant listed all expressions and required groups.
- **Cause:** `ListConditions` ignored its caller, and `ListActionSets` skipped the tenant's prefix for an exact name.
- **Fix:** both need a role that may list the name, or a grant of the caller that depends on it. An entitlement that the caller may see counts for an
  action set.
- **Test:** `TestConditionsAndSetsOfATenantNeedItsPrefixOrAGrant`.
- **Cost:** such a read examines up to 10,000 grants of the caller and its groups.
