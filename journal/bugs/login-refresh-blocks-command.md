# A silent identity provider failed a command whose token was valid

An independent model tester of the clients found it.

- **Symptom.** In the token's last 2 minutes, a revoke failed after 10 s with `UNREACHABLE`.
- **Cause.** The refresh was synchronous, and its timeout equalled the call's.
- **Fix.** After 2 s the stored token is used, and the refresh continues in the background. That [lost a rotated refresh token](exit-loses-refresh-token.md).
- **Test.** `TestValidTokenDoesNotWaitForASilentProvider`.
