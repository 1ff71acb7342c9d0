# Open: a sign-out's cutoff leaves an earlier token with a later expiry valid

- **Found by:** a model that fixed the replay of sign-outs for version 0.6.0.
- **Symptom:** after a sign-out beyond the subject's limit, an earlier token with a longer lifetime still works. The signed-out tokens themselves are refused.
- **Cause:** the cutoff is stored as a revoked token with an expiry, and refuses only the tokens up to both its issue time and that expiry.
- **Fix:** none has been tried.
- **Test:** `TestKnownIssueSignOutCutoffMissesAnEarlierTokenWithALaterExpiry` is expected to fail.
