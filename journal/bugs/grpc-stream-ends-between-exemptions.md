# The Go stream interceptor ended a stream between two memberships that a deny rule excepts

- **Found by:** a model that tested the clients of version 0.6.0.
- **Symptom:** a stream with a message every 10 ms ended with `DENIED_BY_RULE` at the boundary, although its session continued.
- **Cause:** the interceptor checks each message, and a check denies while its decision interval contains that boundary. It repeated only `VALIDITY_UNCERTAIN`.
- **Fix:** it holds the message and repeats the check, until a denial's interval follows that of the first denial or the session ends.
- **Test:** `TestStreamWaitsAtTheBoundaryBetweenTwoExemptions`.
- **Cost:** under a new deny rule, a message is refused up to one interval's width later. It is not passed meanwhile.
