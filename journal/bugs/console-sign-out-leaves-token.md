# The console's sign-out reported success and left a token valid

Found by a model that tested the clients of version 0.6.0.

- **Symptom.** After a reauthentication and a sign-out, a copy of the earlier cookie still worked. So did that of a returning user who signed out before an admin's confirmation.
- **Cause.** A new sign-in overwrote the cookie without revoking its token. The sign-out took every `UNAUTHENTICATED` other than a suspension for permanent.
- **Fix.** A sign-in revokes the token that it replaces. The sign-out warns unless the token is invalid, revoked or expired.
- **The first fix refused valid sign-ins**, which a model found by testing it. It failed the sign-in if the revocation failed, but a proxy's retry cannot redeem the code again.
  It also verified the old cookie twice, which timed out after a rotation of a slow provider's keys. The sign-in now succeeds with a warning, and verifies that cookie once.
- **Limits.** The token of a suspended or unconfirmed user cannot revoke itself, and a cookie that cannot be verified is replaced without a warning.
  After 64 revoked tokens, the revocation also ends a new token with the same `iat` second, as a sign-out does.
- **Cost.** A reauthentication takes one write, and counts toward the subject's 64 revoked tokens.
- **Test.** `TestSignInWithoutABrowser` ("console"), `TestSignInWarnsIfTheReplacedTokenCouldStillWork`, `TestSignInVerifiesTheReplacedCookieOnce` and `TestSignOutWarnsUnlessTheRefusalOfItsTokenIsPermanent`
