# Grants claimed a complete answer to a scoped issuer

Found by an independent model tester of the console.

- **Symptom.** It showed 508 of 1,561 grants under "A path finds every grant that covers it".
- **Cause.** An issuer may not read a grant on a pattern that is wider than its scope. That rule is right, and the page's claim was false.
- **Fix.** The page states what each role sees.
- **Test.** `TestGrantSearchTellsAScopedIssuerWhatItOmits`
