# A suspension missed a token's subject that had never requested access

- **Found by:** the manual had admitted it.
- **Symptom:** the token was refused, but the grants of its subject and their delegations kept allowing.
- **Cause:** only requests and approvals recorded a token's IDs.
- **Fix:** with the rule `EveryWriteRecordsTokenIDs`, the first successful write of each call records them. Still open: a subject that only reads, because a read adds nothing to the log. No fix of that was tried.
- **Cost:** a few reads and one stored value for each call with a sign-in that writes.
- **Tests:** `TestSuspensionCoversATokenSubjectThatHasWritten`. `TestKnownIssueSuspensionMissesATokenSubjectThatOnlyReads` is expected to fail.
