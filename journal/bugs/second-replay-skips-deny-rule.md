# A second replay skipped a deny rule that the first could not put

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the first run failed because a rule or a condition named a lost group. The second run reported success without it.
- **Cause:** the history counted every write that was refused with `NOT_FOUND` as executed, although `sendBatch` excepts puts of policy.
- **Fix:** both use `isTargetAbsent`.
- **Test:** `TestReplayFailsUntilItHasPutARuleThatNamesALostGroup`.
