# A revocation ran twice after a data loss

- **Found by:** the journal had admitted it, and an independent model tester of the restore reproduced it.
- **Symptom:** the retry of a lost `revoke-subject` whose ID was four minutes ahead ended a later grant.
- **Cause:** revocations were exempt from the five minutes of IDs that a data loss closes.
- **Fix:** from format 4, only the revoke of one grant is, whose repetition ends nothing else. A first version refused that too, which failed a fault test.
- **Cost:** for five minutes after a recovery, a program that mints its own IDs must use the error's `min_operation_time` for the other revocations. Until the first
  clock nothing bounds the lost IDs, but only the recovery certificate can write then.
- **Remains:** the retry of a lost revoke of one grant, with an ID that was ahead of the loss, runs again and gets another index. The cluster has lost all knowledge of it, so it equals a new revoke with that timestamp.
  Refusing it is possible, and was tried twice. That refuses every new revoke with a present timestamp for five minutes and leaves its grant usable, which fails `TestAbandonedHistoryWinsNoColdStart`. The repetition is the lesser harm.
- **Rejected:** refusing only IDs that are still ahead, which a later retry passes.
- **Tests:** `TestLostRevocationFromAFastClockDoesNotRunAgain`. `TestDataLossClosesEveryRetryWindow` required the exemption; it still does for format 3, and
  requires the refusal and the recovery for format 4.
  [Replaceable IDs](../decisions/replaceable-operation-ids.md) later closed the remaining case for the SDK and the command line.
