# Session streams whose client did not read exhausted a replica's memory

Found by a model that tested version 0.5.0.

- **Symptom.** Each stream that sent three large requests and read nothing held 5 MiB, and was charged 32 KiB.
- **Cause.** The charge for a request ended when it was decoded, and responses were not charged. `SendMsg` returns once grpc-go has queued a response, so its return proves nothing.
- **Fix.** A request stays charged for its decoded form until the connection has written its confirmation, which the stream learns from the frames. Other unread responses are charged too.
  A client that keeps a request charged by reading nothing for a minute loses its connection. Agents use the same transport.
- **Test.** `TestSessionRequestStaysChargedUntilItsConfirmationIsRead`
