# A batch of removals that matched nothing took a quorum round for each line

Found by a model that read the fix for [misspelled subjects](misspelled-subject-exits-zero.md).

- **Symptom.** Under `may-freeze`, the second run of 600 `revoke_subject` lines exited after 20 s, although its writes were done.
- **Cause.** The command searched for each subject in turn.
- **Fix.** It searches for 16 at once. That batch takes 1.8 s.
- **Test.** `TestSubjectsOfABatchShareTheirRoundTrips`
