# `apply -` ignored a signal while it read its input

Found by a model that tested version 0.5.0.

- **Symptom.** The first SIGINT or SIGTERM did not end the command.
- **Cause.** The read did not observe the context.
- **Fix.** It shares `readUntilCanceled` with `batch`.
- **Test.** `TestSignalEndsAnApplyThatWaitsForInput`
