# Sessions outlasted their last grant while their `Explain` calls were queued

An independent model tester of the SDK found it with 5,000 sessions on different resources, at a round trip of 75 ms.

- **Symptom.** The longer of two grants was revoked 2 s before the shorter one expired. 2,229 sessions ended up to 0.19 s after that expiry.
- **Cause.** The longer grant kept the grace period until `Explain` refuted it, although the watch had delivered its revoke.
- **Fix.** After a revoke that names it, the longer grant counts for 500 ms, or for a second from the sending of an `Explain` that the change has overtaken.
  Unless `Explain` confirms it, the session then ends before the checked grant's expiry. A caller without a watch sees no changes, and keeps the grace period.
- **Cost.** If a third grant allows, and no `Explain` finds it before the shorter one expires, the session ends with `DECISION_PENDING`.
  Another model tester saw that for 319 of 2,000 sessions (`TestKnownIssueSecondLongestGrantIsForgottenWhileExplainIsQueued`).
- **Failed attempt.** Counting each change that can end a grant [ended valid sessions](unrelated-change-ends-sessions.md). A grant that [ends indirectly](indirectly-ended-grant-outlasts-expiry.md) thus keeps the grace period.
- **Test.** `TestLongerGrantHasNoGracePeriodAfterItsRevoke`, `TestRevokeAmongOthersEndsTheGracePeriodOfARetainedGrant`
