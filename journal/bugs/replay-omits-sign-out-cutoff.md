# `replay-audit` revived the tokens that a sign-out beyond the limit had revoked

- **Found by:** a model that tested the changes since version 0.5.0. No release has the bug.
- **Symptom:** a subject's 65th sign-out had made an earlier token fail. After a restore, `replay-audit` and `accept-grants`, that token worked again.
- **Cause:** the audit event named only the presented token, and not [the subject's cutoff](sign-out-misses-tokens.md).
- **Fix:** the cutoff is audited as a derived `RevokeToken` with `subject` and `issued_at`, which an admin can send. The replay repeats it, and the lowering of a floor restores it.
- **Cost:** two fields of format 6 in `RevokeTokenRequest`, and a second audit event for such a sign-out.
- **Test:** `TestReplayRepeatsTheCutoffOfASignOutBeyondTheLimit`, `TestOnlyAnAdminRevokesTheTokensOfASubject`, `TestExpiredCutoffIsPurgedAndRestoredByALoweredFloor`.
