# A silent identity provider blocked calls and `Close`

Found by an independent model tester of the clients.

- **Symptom.** A revoke with a deadline of 2 s had not returned after 25 s.
- **Cause.** The token source takes no context, and was called under a mutex by each caller.
- **Fix.** One goroutine refreshes. Callers use the cached token while it is valid, and otherwise wait under their context.
- **Test.** `TestSilentTokenSourceBlocksNoCallBeyondItsDeadline`
