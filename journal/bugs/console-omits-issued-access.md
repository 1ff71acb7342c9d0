# The list of what an account had given omitted running access

Found by an independent model tester of the console.

- **Symptom.** It lacked a first approval, records that others renewed, access under the account's entitlements, roles and group administration.
- **Cause.** It read only the events that created a grant, and filtered by their original end.
- **Fix.** It resolves each of those kinds against the present state, and says when it has reached its limit.
- **Cost.** Up to 500 reads for that page.
- **Test.** `TestSubjectPageListsAllRunningAccessThatItGave`, `TestSubjectPageListsScheduledGrants`
