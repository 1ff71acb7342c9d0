# A repeated revoke multiplied its cascade in the audit log

- **Found by** a model that tested the changes after version 0.5.0, which has the bug too.
- **Symptom.** One batch alternated the same revoke with a security write. Searches listed each delegation's end up to 60 times, and sealing 20,000 delegations took every voter about 1 GiB.
- **Cause.** Each change between routine and security events starts an audit record. The resolver traversed each record by itself, and the state knows only the log index of an end.
- **Fix.** The resolver reads all stored records of the log entry and traverses them together, also if a segment or a search starts within the entry.
- **Cost.** Resolving a record with a cascade also reads its two neighbors. Segments that are already sealed keep their duplicates.
- **Test.** `TestRepeatedRemovalListsEachEndOnceInItsEntry`.
