# A gRPC stream that lost its access ended with OK

Found by an independent model tester of the clients and connectors.

- **Symptom.** The client got 26 of 50 messages and `io.EOF`.
- **Cause.** The interceptor replaced only a handler's error, and many handlers return nil when their context ends.
- **Fix.** It returns the refusal whatever the handler returns.
- **Cost.** None.
- **Test.** `TestRevokeFailsAStreamWhoseHandlerReturnsNoError`
