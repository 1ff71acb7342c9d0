# Delegations and requests ignored memberships after the 32nd

- **Found by:** an independent model tester of the model.
- **Symptom:** with 60 memberships, a delegation for 45 minutes got `DELEGATION_WIDENS`, and a request was trimmed.
- **Cause:** the search for the path that ends last stopped after 32 improvements.
- **Fix:** from format 4, writes then continue with the search with a growing stride that lookups use.
- **Cost:** the number of searches has no fixed bound, but grows slowly with the number of ends.
- **Tests:** `TestDelegationUsesTheLatestOfManyMemberships`.
