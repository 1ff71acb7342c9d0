# An operation ID from between two clock steps ran again

- **Found by:** a model that reviewed the recovery from a floor in the future.
- **Symptom:** after the clocks had stepped ahead twice and the floor was lowered, a retry created a revoked grant again.
- **Cause:** lowering the floor closed only the IDs after the last step.
- **Fix:** from format 6 the state stores the last 32 jumps of the floor by over an hour, and the restore closes every period between them. Closing
  all IDs up to the wrong floor was rejected: every outcome would be kept until true time reaches it, which can take years.
- **Test:** `TestLoweredFloorClosesTheIDsBetweenTwoClockSteps`.
- **Cost:** one key. Writes need `min_operation_time` while true time passes through each period.
