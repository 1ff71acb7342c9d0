# `batch --json` withheld the IDs that a retry needs

Found by an independent model tester of the clients.

- **Symptom.** After `OUTCOME_UNKNOWN`, the only possible retry created every grant again.
- **Cause.** Each result was a copy of the call's error, which names no ID.
- **Fix.** Each result has `metadata.operation_id`, by the function that the agent uses.
- **Test.** `TestFailedBatchNamesItsOperationIDsInJSON`
