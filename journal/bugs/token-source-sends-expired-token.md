# `UseTokenSource` sent an expired ID token

Found by an independent model tester of the clients.

- **Symptom.** Every call failed from the ID token's expiry to the access token's.
- **Cause.** The cache followed the access token, as do the sources of package `oauth2`.
- **Fix.** It follows the earlier expiry, and bypasses a source's own cache if that returns a token that is due.
- **Test.** `TestTokenSourceIsCalledWhenTheIDTokenExpires`
