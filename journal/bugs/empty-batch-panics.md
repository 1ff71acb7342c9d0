# An empty batch ended the agent

Found by an independent model tester of the clients.

- **Symptom.** A `BatchWrite` without writes that failed as a whole panicked the SDK, and with it an agent.
- **Cause.** It read the first item to learn whether any had a result.
- **Fix.** An empty batch returns the call's error.
- **Test.** `TestEmptyBatchReturnsTheErrorOfItsCall`
