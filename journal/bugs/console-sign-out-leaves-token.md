# The console's sign-out reported success and left a token valid

Found by a model that tested the clients of version 0.6.0.

- **Symptom.** After a reauthentication and a sign-out, a copy of the earlier cookie still worked. So did that of a returning user who signed out before an admin's confirmation.
- **Cause.** A new sign-in overwrote the cookie without revoking its token. The sign-out took every `UNAUTHENTICATED` other than a suspension for permanent.
- **Fix.** A sign-in revokes the token that it replaces. The sign-out warns unless the token is invalid, revoked or expired.
- **Limit.** The token of a suspended or unconfirmed user cannot revoke itself. A new sign-in in that browser replaces it without a warning.
- **Cost.** A reauthentication takes one write, and counts toward the subject's 64 revoked tokens. During an outage it fails, and the browser keeps its previous session.
- **Test.** `TestSignInWithoutABrowser` ("console"), `TestSignInFailsOnlyIfARetryCouldRevokeTheReplacedToken` and `TestSignOutWarnsUnlessTheRefusalOfItsTokenIsPermanent`
