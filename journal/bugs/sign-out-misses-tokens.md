# A sign-out left tokens valid

- **Found by:** a model that reviewed the manual of version 0.5.0.
- **Symptom:** after `logout`, an ID token that a refresh had replaced worked for up to 2 minutes, and the refresh token of the 17th earlier sign-in for good. A subject with 64 revoked tokens could not sign out.
- **Cause:** the login file overwrote the ID token and bounded the earlier sign-ins. The state bounded each subject's revocations.
- **Fix:** the file keeps every token that may be valid. With the rule `SignOutsHaveNoLimit`, a sign-out beyond 64 raises one cutoff for the subject, which refuses its tokens that were issued and expire no later than the presented one.
- **Cost:** a rule of format 6. Such a sign-out also ends the subject's other earlier tokens. `logout` sends one request to the provider for each earlier sign-in.
- **Test:** `TestSignOutRevokesTheIDTokenThatARefreshReplaced`, `TestSignInKeepsEveryEarlierTokenThatMayBeValid`, `TestSignOutBeyondTheLimitRevokesTheSubjectsEarlierTokens`.
