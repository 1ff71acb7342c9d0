# An atomic batch put a member into more groups than the limit

- **Found by:** the journal had admitted it.
- **Symptom:** a member could be in 99 more groups than the limit of 4,096.
- **Cause:** the trial of an atomic write reads the check index, which lacks the earlier steps.
- **Fix:** from format 6, the trial counts the groups that it adds to each member (`AtomicWritesCountOwnGroups`).
- **Cost:** a rule of format 6.
- **Tests:** `TestAtomicWriteCountsItsOwnStepsTowardTheLimitOfGroups`.
