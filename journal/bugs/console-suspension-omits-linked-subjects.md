# The forms of a suspension omitted linked subjects

Found by a model that tested the console of version 0.5.0.

- **Symptom.** It counted 0 grants, and ended another subject's access for good. Reinstate restored that subject's role without a word.
- **Cause.** The forms read only the subject in the URL.
- **Fix.** They name, count and list the roles of all subjects of the person.
- **Cost.** The reads are repeated for each subject.
- **Test.** `TestPagesAccountForPoliciesAndPeople`
