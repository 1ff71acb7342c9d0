# An unrelated group's deletion ended valid sessions

An independent model tester of the latest fixes found it with 2,000 sessions, at a round trip of 75 ms.

- **Symptom.** An empty group was deleted 1 s before the older of two grants expired. About 1,360 sessions ended with `DECISION_PENDING`.
- **Cause.** An [earlier fix](queued-explain-outlasts-expiry.md) left the longer grant 500 ms after each change that could have ended any grant.
- **Fix.** The session tracks the grant that its deadline relies on. Only a revoke with that grant's ID shortens the grace period.
- **Cost.** That fix no longer covers a grant that [ends indirectly](indirectly-ended-grant-outlasts-expiry.md).
- **Test.** `TestLongerGrantKeepsItsGracePeriodAfterAnUnrelatedChange`
