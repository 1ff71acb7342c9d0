# A reused name read the former user's ended grants

Found by a model that read the manual, the journal and the tests.

- **Symptom.** The new user could list and get them until their purge.
- **Cause.** Visibility compared only the subject.
- **Fix.** It also compares the grant's index with that of the reuse.
- **Test.** `TestReusedSubjectReadsNoGrantOfItsFormerUser`
