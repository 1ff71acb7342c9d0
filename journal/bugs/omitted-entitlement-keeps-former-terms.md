# An omitted entitlement kept its former terms for new members

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** One change added a member, and an approval by a reused name. `apply` omitted the update but added the member, who got access without an approval.
- **Cause.** `planNamedItem` returned for an unusable entitlement even if one existed.
- **Fix.** The present entitlement is revoked first if it differs from the declared one in more than its description.
- **Test.** `TestOmittedEntitlementDoesNotKeepItsFormerTerms`
- **Cost.** Its running access ends.
