# Extend, Back and Extend said "Access extended."

Found by an independent model tester of the console.

- **Symptom.** The second submission extended nothing.
- **Cause.** It was a retry, whose result equals the first.
- **Fix.** A result that the replica had applied before the submission is reported as no change.
- **Test.** `TestExtensionThatIsSentAgainSaysThatNothingChanged`
