# One audit segment in an archive tier blocked the restore

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after a lifecycle rule had moved a segment to Glacier, restores and searches of the prefix failed.
- **Cause:** any error in reading a header ended the command.
- **Fix:** such a segment, or one that was deleted after the listing, is a gap. `backup restore` and `backup verify` print the number of omitted segments.
- **Test:** `TestAuditSegmentInAnArchiveTierIsAGap` and `TestErrorResponses`.
