# A silent identity provider failed a command whose token was valid

An independent model tester of the clients found it.

- **Symptom.** In the token's last 2 minutes, a revoke failed after 10 s with `UNREACHABLE`.
- **Cause.** The refresh was synchronous, and its timeout equalled the call's.
- **Fix.** After 2 s the stored token is used, and the refresh continues in the background. If the command exits just while a slow provider rotates the refresh token, the user must sign in again.
- **Test.** `TestValidTokenDoesNotWaitForASilentProvider`.
