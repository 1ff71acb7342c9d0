# gRPC streams held memory after their handlers, or stayed charged after their end

An independent model tester of the check path found it.

- **Symptom.** Without a certificate, 1,000 health checks with a stream window of 0 and further DATA held 66 MiB for each connection. In the other direction, about 1 in 1,000 canceled `BatchCheck`
  calls stayed charged for the life of its connection, until the caller got `OVERLOADED` on an idle replica.
- **Cause.** grpc-go keeps a stream until its trailers are sent, and does not report that. The anonymous limit ended with the handler. The charge of a response ended when its buffer was freed, which grpc-go omits after a reset.
- **Fix.** The connection follows the frame headers in both directions. A charge lasts until the trailers or a reset pass, and covers large headers. Beyond 64 KiB for which nobody is charged,
  the connection is not read. A caller with a certificate but no role could do the same, and is bounded too. Requiring END_STREAM before an answer would be simpler, but would break clients that omit it, and leave the headers unbounded.
  The cost is a map entry and a few uncontended locks for each call on grpc-go; it was not measured.
- **Test.** `TestInputAfterARequestIsBoundedWhileItsResponseWaits` and `TestResetCallsReleaseTheirMemory`. The latter shows the new rule; the old leak needed a race inside grpc-go, and only the original script shows it.
