# A blocked send of a gRPC stream succeeded long after a revoke

Found by a model that tested version 0.5.0.

- **Symptom.** Ten seconds after the revoke, `SendMsg` returned nil and the client received two more messages.
- **Cause.** The check preceded a send that flow control can block without limit.
- **Fix.** A send runs on a goroutine, as a receive does, and the handler gets the refusal when the session ends. An HTTP write is checked again after it returns.
- **Cost.** `TestRevokeInterruptsABlockedSend`, `TestWriteThatNoDeadlineInterruptsFailsAfterARevoke`, `TestPanicInASendReachesTheHandler`.
- **Test.** One goroutine and one copy for each sent message. Without the copy, a model that tested the first fix crashed a service whose handler changed its message after a canceled send. A message of another codec cannot be copied, so its send is not interrupted. If an outer middleware hides the connection's deadlines, one blocked HTTP write of up to 256 KiB still completes, because nothing else can interrupt it.
