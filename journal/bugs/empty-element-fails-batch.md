# One empty element made an agent refuse a whole batch

Found by an independent model tester of the clients.

- **Symptom.** The batch's revocations did not run, although a replica would run them.
- **Cause.** The SDK returned at the first element without an operation.
- **Fix.** That element gets the error in its result.
- **Test.** `TestEmptyElementFailsAloneInItsBatch`
