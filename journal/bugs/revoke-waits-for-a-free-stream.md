# A revoke waited for a free stream of its connection

A model found it while it fixed [a revoke behind its own checks](revoke-behind-own-checks.md).

- **Symptom.** A gRPC client with 1,024 checks in progress on a connection that had sent no write held its revoke back until one of them ended.
- **Cause.** An event loop advertised 1,024 concurrent streams. The limit rose to 65,536 only with the connection's first write, which could not get a stream.
- **Fix.** Every connection advertises 65,536 from the start. That exceeds what admission allows one caller, so the excess checks get `OVERLOADED` and free their streams.
  A loop still defers at most 1,024 checks of a connection. It also shrinks that connection's map of calls and queue of tasks, whose size the old limit had bounded.
- **Rejected by reading.** Handing the connection to grpc-go at its 1,025th call needs less code. But one stall would then move every busy connection there permanently, where a check costs more.
- **Cost.** Checks beyond the caller's share of the memory, about 14,000 waiting ones on two cores, are refused instead of queued in the client. The goodput under overload was not measured again.
- **Remains.** A connection is read in order, so a revoke still follows the requests that were sent before it. Behind 20,000 writes that took [about 1 s](../decisions/write-path.md#revokes-in-a-flood).
- **Test.** `TestRevokePassesThousandsOfWaitingChecksOfItsConnection` and `TestChecksBeyondTheCallersMemoryAreRefusedAndARevokeStillRuns` both fail without the fix.
