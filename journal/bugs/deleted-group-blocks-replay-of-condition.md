# A deleted required group made `replay-audit` fail on its condition

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** after the backup, an admin had deleted a required group and put the condition with another. Each replay failed with `NOT_FOUND`.
- **Cause:** the replay puts the conjunction of the restored and the lost version, which named the deleted group.
- **Fix:** that conjunction never holds, so the replay deletes the condition. As after any replayed change of a condition, the operator puts the intended version.
- **Test:** `TestReplayDeletesAConditionWhoseRestoredVersionRequiresADeletedGroup`.
