# A reused name refuses backdated tokens for five minutes

Found by an independent model tester of the clients and connectors, with a mock provider.

- **Symptom.** A token that was issued within five minutes after a reuse, with an `iat` backdated as Entra ID's is, was refused. The error advised a new token, which failed likewise.
- **Cause.** Its claims equal those of the former user's token from a provider that does not backdate. Accepting it would let that user act as the new one, so the refusal is right.
- **Fix.** The error and the manual name the wait.
- **Cost.** None.
