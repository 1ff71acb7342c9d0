# Two removals in one log entry both counted one grant

- **Found by:** the journal had admitted it. An independent model tester of the model showed that duplicates thereby escape the limit on unmatched writes.
- **Symptom:** 250 revokes of one grant in a batch all reported a match.
- **Cause:** reports compared only log indexes.
- **Fix:** from format 4, `Revoke` stores its report, and a subject's revocation stores its operation ID, by which the count attributes each grant.
- **Cost:** 16 bytes for each revocation of a subject.
- **Tests:** `TestRemovalsInOneEntryCountEachGrantOnce`.
