# The console's explanation dropped the context

Found by a model that tested the console of version 0.5.0.

- **Symptom.** It said that a subject has only `list`, although it had `read` in that context.
- **Cause.** Neither the list of actions nor the "Did you mean" link got the context.
- **Fix.** Both do, and the page says if another context may allow more.
- **Test.** `TestPagesAccountForPoliciesAndPeople`, `TestSuggestionKeepsTheContext`
