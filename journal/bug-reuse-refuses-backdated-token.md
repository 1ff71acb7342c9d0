# A reused name refuses backdated tokens for five minutes

Found by an independent model tester of the clients and connectors, with a mock provider.

- **Symptom.** A token that was issued within five minutes after a reuse, with an `iat` backdated as Entra ID's is, was refused. The error advised a new token, which failed likewise.
- **Cause.** The cluster tells the two users apart only by `iat`, and this one equals that of a former user's token from a provider that does not backdate.
- **Fix.** None; the error and the manual name the wait. Untried, from a model that checked this file: compare an immutable claim such as `oid` with the new `externalId`, where the provider maps them.
- **Test.** `TestKnownIssueReuseRefusesTheNewUsersBackdatedToken`
