# `replay-audit` put a deleted condition again, which revived its grants

- **Found by:** a model that tested the fix for conditions that a replay had widened.
- **Symptom:** after a restore to before a wrong `condition put`, the replay created the condition, and the grants that its deletion had ended allowed again.
- **Cause:** the replay joined a lost put with the restored version, and left it unchanged if there was none.
- **Fix:** it drops the put of an absent condition. Such a condition never holds, and the grants that followed the put are lost too.
- **Test:** `TestReplayDoesNotPutADeletedConditionAgain`.
