# `token_issuers` refused every token whose `azp` was not its audience

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a workload's token got 401 with advice about a setting that does not apply to its issuer.
- **Cause:** the verifier of a further issuer had no trusted clients.
- **Fix:** it trusts the clients that `required_claims` names.
- **Tests:** `TestTokenIssuerAcceptsOnlyTheClientOfItsRequiredClaims`.
