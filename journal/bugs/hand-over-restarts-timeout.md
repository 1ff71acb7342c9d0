# A hand-over restarted the timeout of a waiting gRPC call

An independent model tester of the check path found it.

- **Symptom.** An Envoy check with a timeout of 160 ms got its denial after 225 ms if its connection moved to grpc-go meanwhile.
- **Cause.** The replayed headers had the original `grpc-timeout`.
- **Fix.** They have the remaining time. That denial now comes after 148 ms, at three quarters of what remained.
- **Test.** `TestHandOverDoesNotRestartTheTimeoutOfACall`.
