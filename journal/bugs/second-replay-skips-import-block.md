# After two replays, an import gave a revoked subject its rows

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** a subject was revoked before and after a lost import, and a shorter export was replayed first. The repeated import was not refused.
- **Cause:** only a revocation after an import blocks its rows, and the second run skipped it as already executed.
- **Fix:** the replay records the block with a write of its own.
- **Cost:** one more write for each subject that was revoked after a lost import.
- **Test:** `TestReplayOfALongerExportBlocksTheImportOfARevokedSubject`.
