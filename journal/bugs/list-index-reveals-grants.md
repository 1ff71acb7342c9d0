# The `index` of an empty list revealed grants outside an issuer's scope

- **Found by:** an independent model tester of the model.
- **Symptom:** the index was that of the hidden grant.
- **Cause:** every candidate raised the index.
- **Fix:** a candidate outside the scopes is skipped first.
- **Cost:** none.
- **Tests:** `TestListIndexIgnoresGrantsOutsideTheIssuersScopes`.
