# `batch` ignored a signal while it read its input

Found by an independent model tester of the clients.

- **Symptom.** `timeout` did not end `grantd batch` while its standard input stayed open.
- **Cause.** The command caught the signal, but the read did not observe the context. `import` catches signals only after its read, and `audit verify` never.
- **Fix.** The end of the context abandons the read. Nothing is sent.
- **Test.** `TestSignalEndsABatchThatWaitsForInput`
