# The gRPC stream interceptor ended a stream when a scheduled grant took over

- **Found by:** a model that tested the clients of version 0.5.0.
- **Symptom:** a message within the clock's uncertainty of the boundary between two grants ended the stream with `VALIDITY_UNCERTAIN`, while its session continued.
- **Cause:** the first refusal of a message's check was permanent.
- **Fix:** that answer is repeated until it is certain or the session ends. A check that cannot be decided still ends the stream, because no message passes unchecked.
- **Cost:** such a message waits for up to the width of the decision interval.
- **Test:** `TestStreamWaitsWhileAnotherGrantTakesOver`.
