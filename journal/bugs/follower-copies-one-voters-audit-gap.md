# The follower copied one voter's gap in the audit archive

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the preferred voter had dropped records that the others still had, and the copy lacked them permanently. While that voter could not seal, the copy received nothing.
- **Cause:** the SDK accepted the first answer to `ReadAuditSegment`, and the follower never returned to a gap.
- **Fix:** the response states its first sequence, and whether a segment is overdue. The SDK then asks the other voters, and returns the segment that skips the fewest records. The follower asks for each gap of its copy at its start and every ten minutes, which also repairs earlier copies.
- **Cost:** two new fields in the response. A gap that no voter can fill costs one request to each voter every ten minutes.
- **Test:** `TestReadAuditSegmentReturnsTheSegmentThatSkipsTheFewestRecords`, `TestVoterSaysWhenAnotherMayHaveTheNextAuditSegment` and `TestFollowFetchesTheAuditRecordsThatItsCopyLacks`.
