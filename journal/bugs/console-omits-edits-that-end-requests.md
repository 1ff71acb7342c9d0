# The form of an entitlement omitted edits that end requests

Found by a model that tested the console of version 0.5.0.

- **Symptom.** A new ticket pattern, a sign-in age or a lower approval timeout ended pending requests without notice.
- **Cause.** The text predates those causes.
- **Fix.** It lists them.
- **Test.** `TestPagesAccountForPoliciesAndPeople`
