# Terraform refused a grant beside one with a shorter `ttl`

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A grant of 30 days failed with "already exists", and named an otherwise equal one of 1 hour.
- **Cause.** `IsEqualGrant` accepted every labeled grant that could be renewed to the item.
- **Fix.** A record that is shorter than the declared `ttl` is not equal.
- **Test.** `TestGrantsThatDifferOnlyInTheirTTLCanCoexist`
