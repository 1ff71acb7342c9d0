# A reused name refuses backdated tokens for five minutes

Found by an independent model tester of the clients and connectors, with a mock provider.

- **Symptom.** A token that was issued within five minutes after a reuse, with an `iat` backdated as Entra ID's is, was refused. The error advised a new token, which failed likewise.
- **Cause.** The cluster tells the two users apart only by `iat`, and this one equals that of a former user's token from a provider that does not backdate.
- **Fix.** From format 4, a reuse stores a digest of the new `externalId` if the former user is known to have another. A token whose `sub` or `oid` has that digest may be backdated by up to 10 minutes. A claim that equals the name does not count.
- **Cost.** Up to 38 bytes in each log entry of a token's caller.
- **Remains.** If the provider maps neither claim to `externalId`, as Entra ID does by default, nothing that SCIM has sent identifies the new user's token, and the wait stays.
  Recording the `sub` of every caller would cover former users who have made a write. That was not built: it adds state to each write to save five minutes.
- **Test.** `TestReuseAdmitsABackdatedTokenOnlyWithTheNewUsersID`; `TestKnownIssueReuseRefusesTheNewUsersBackdatedToken` is expected to fail.
