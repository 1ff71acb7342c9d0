# An upgraded node refused the retry of an executed write

- **Found by:** an independent model tester of the upgrade.
- **Symptom:** `INVALID_ARGUMENT` for a grant that an old node had acknowledged.
- **Cause:** rules that old nodes lack were checked before the lookup of the outcome.
- **Fix:** before it refuses for such a rule, the replica reads whether the operation ID has an outcome, and then proposes the retry.
- **Cost:** one linearizable read for a call with such a write, so without a quorum it gets a retryable error. A first attempt that is still in flight is not
  seen.
- **Tests:** `TestNewRuleDoesNotRefuseARetry`.
