# Reinstate restored groups that no page showed

Found by an independent model tester of the console.

- **Symptom.** Its form said "No grant comes back", and the check then allowed through a provisioned group.
- **Cause.** The return of a user's assignments is intended, because the provider would never send them again. No call listed them by user.
- **Fix.** `ListDirectoryEntries` returns them for one user. The subject's page and its three forms name them, and say how to end them.
- **Cost.** One more read for those pages.
- **Test.** `TestFormsNameTheGroupsThatAReinstatementRestores`
