# A copied ID token stayed valid after the sign-out

An earlier model's review had listed it, and an independent model tester of the connectors reproduced it.

- **Symptom.** After `grantd logout`, the output of an earlier `grantd token` worked until its expiry. So did a copy of the console's cookie.
- **Cause.** The cluster was not told.
- **Fix.** Both sign-outs send the new write `RevokeToken`, of format 4. It identifies a token by its decoded payload, because the rest of its text is malleable. Later revocations delete the expired ones.
  A not-before time for each subject was rejected, because it would end that person's sign-ins on other machines.
- **Cost.** `logout` calls the cluster, and warns after its timeout if that is unreachable. A token's writes carry 51 more bytes.
  Each revocation changes the policy, so a subject is limited to 64 unexpired ones.
- **Limit.** A revocation that is deleted while the floor is wrongly ahead does not return when the floor is lowered.
- **Test.** `TestSignInWithoutABrowser`, `TestCallerRevokesOnlyTheTokenThatItPresents` and `TestRevokedTokensAreBoundedAndDeletedAfterTheirExpiry`.
