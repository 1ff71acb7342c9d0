# Replacing the disks in turn lost the audit archive

- **Found by:** an independent model tester of storage.
- **Symptom:** `doctor`, the runbook's gate, passed seconds after each replacement, before the archive was fetched.
- **Cause:** `doctor` had no rule for the archive.
- **Fix:** it fails while a voter loads or fetches its archive, cannot maintain it, or lacks records that another voter has.
- **Cost:** each replacement waits for the whole fetch.
- **Tests:** `TestVoterThatMayLackAuditRecordsIsAFinding`, `TestVoterFetchesTheRecordsBeforeALostRange`, `TestReplacedVoterFetchesEverySegmentThatFits`.

A second model tester broke the first fix twice: a fetch ended at a range that no voter had, and it ended 5% or 16 MiB short of the budget. It now continues below a lost range, and takes each segment that fits. The state's hash chain cannot confirm the segments below a lost range.
