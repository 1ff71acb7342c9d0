# After an unknown outcome, Terraform's `destroy` left memberships and roles

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** Creations that failed with `OUTCOME_UNKNOWN` took effect, and were missing from the state.
- **Cause.** `Create` recorded a tainted resource only for a grant.
- **Fix.** It also does for a membership, a role and an entitlement. The other kinds must still be imported, because their replacement could lift a deny rule or end others' access.
- **Test.** `TestDestroyRemovesWhatACreationWithAnUnknownOutcomeLeft`
