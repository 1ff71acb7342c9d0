# A guarded gRPC stream with a gap ended with OK

An independent model tester of the server's fixes found it.

- **Symptom.** After 3 s of undecided checks, a handler that ignored failed sends delivered 29 of 50 messages and succeeded.
- **Cause.** The interceptor kept only the result of the last check.
- **Fix.** The first refusal fails every later message, and the stream.
- **Cost.** A handler cannot repeat a refused message on the same stream.
- **Test.** `TestStreamSendsNothingAfterARefusedMessage`.
