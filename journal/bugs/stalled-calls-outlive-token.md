# Stalled calls, health probes and reflection still escaped the memory limits

An independent model tester of the fixes of the server found it.

- **Symptom.** Unfinished revokes of a token that had since expired blocked its subject indefinitely. A connection that had once sent a token could reserve 32 MiB with a health check. Unread reflection responses held 853 MiB, of which 23 were charged.
- **Cause.** Only large uploads had a timeout, the limit on health messages ended with a connection's anonymity, and the responses of added streams were not charged.
- **Fix.** A unary request or response that stalls for a minute closes its connection. Health messages are always limited to 4 KiB. An added stream is charged for what grpc-go may queue.
  Open streams outlasted their token even then. A gRPC stream now ends within 5 s of it, and closes its connection if the client leaves that end unread for a minute. A direct stream is closed.
- **Cost.** A timer for each gRPC stream with a token.
- **Test.** `TestStalledCallDoesNotKeepItsCharge`, `TestIdleStreamsEndWithTheirToken`, `TestHealthRequestIsSmallOnAnAuthenticatedConnectionToo` and `TestUnreadResponsesOfAnAddedStreamAreCharged`.
