# A suspension missed a token's subject that had never requested access

- **Found by:** the manual had admitted it.
- **Symptom:** the token was refused, but the grants of its subject and their delegations kept allowing.
- **Cause:** only requests and approvals recorded a token's IDs.
- **Fix:** with the rule `EveryWriteRecordsTokenIDs`, the first executed write of each call records them, also if it is refused.
- **Still open:** a subject that only reads, because a read adds nothing to the log. A replica could write a record of each new token subject that it sees, which needs a new kind of write, and was not built. Even that misses the usual holder of a grant, for whom only services call `Check`, with a name and no token. For that subject no fix is possible, because no input connects the two names.
- **Cost:** a few reads and one stored value for each call with a sign-in that writes.
- **Tests:** `TestSuspensionCoversATokenSubjectThatHasWritten`, `TestSuspensionCoversATokenSubjectWhoseWriteWasRefused`. `TestKnownIssueSuspensionMissesATokenSubjectThatOnlyReads` is expected to fail.
