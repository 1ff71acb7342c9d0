# A hung disk of a voter with an earlier release stops four upgraded voters

Found by an independent model tester of the recovery fixes.

- **Symptom.** After a long partition, they retired for a cold start that could not end.
- **Cause.** That release reports neither a stalled disk nor a pending sync.
- **Fix.** None was built. It ends with the upgrade, and meanwhile with the repair of that disk.
- **Rejected.** The coordinator could wait for such a voter's offer before it asks the others. That adds a phase to the cold start which only an upgrade would run.
- **Test.** `TestKnownIssueHungDiskOfAnEarlierReleaseStopsFourVoters`.
