# An early last correct time deleted the audit archive

- **Found by:** an independent model tester of restores.
- **Symptom:** every voter reported records that were two minutes old as expired.
- **Cause:** the restore's record has the lowered floor, and the retention assumed that floors ascend.
- **Fix:** deletion by age ends at the first segment with an unexpired record. A voter also asks the others for a gap that looks expired, or a replacement would lose those records.
- **Cost:** a segment from the wrong time keeps the later ones until it expires, or the budget drops it.
- **Tests:** `TestLoweredFloorExpiresNoEarlierRecord`, `TestRestartedVoterFetchesNoExpiredSegment`.
