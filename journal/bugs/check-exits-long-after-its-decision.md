# `grantd check` exited seconds after its decision

Found by an independent model tester of the clients.

- **Symptom.** With a slow token endpoint, it exited with 0 six seconds after the grant's expiry.
- **Cause.** A regression: the process [waits for a refresh](exit-loses-refresh-token.md) after the check.
- **Fix.** If it has waited, it checks again.
- **Cost.** One more check in that case.
- **Test.** `TestSignInWithoutABrowser/slow_refresh`
