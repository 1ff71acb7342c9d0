# One item of the wrong JSON type failed a whole AuthZEN batch

Found by a model that tested version 0.5.0.

- **Symptom.** An ID that was a number, or had an unpaired surrogate, gave 400 for the call.
- **Cause.** All items were decoded at once.
- **Fix.** If that fails, each item is decoded by itself and gets its own error. A fault in the defaults, a duplicate name and malformed JSON still fail the call.
- **Test.** `TestAuthZENEvaluations`.
