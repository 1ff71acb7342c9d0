# A sign-out's cutoff left an earlier token with a later expiry valid

- **Found by:** a model that fixed the replay of sign-outs for version 0.6.0.
- **Symptom:** after a sign-out beyond the subject's limit, an earlier token with a longer lifetime still worked. The signed-out tokens themselves were refused.
- **Cause:** the cutoff was deleted with its expiry, like a revoked token, and so refused only the tokens up to both its issue time and that expiry.
- **Fix:** a cutoff refuses every token up to its issue time, and is never deleted. Only a token without `iat` is judged by its expiry, because nothing else orders it.
- **Cost:** about 150 bytes on each replica for each subject that has ever exceeded the limit.
- **Test:** `TestSignOutCutoffRefusesAnEarlierTokenWithALaterExpiry`.
