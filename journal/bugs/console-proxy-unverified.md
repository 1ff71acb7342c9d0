# The console's nginx example did not verify the nodes

A model found it while reading the manual.

- **Symptom.** Whoever could intercept that hop got admins' ID tokens.
- **Cause.** The three directives were only in a note below the example.
- **Fix.** They are in the example.
- **Test.** `TestConsoleDeployment` now runs the documented text, and requires the verification.
