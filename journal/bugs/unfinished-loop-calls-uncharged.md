# Unfinished gRPC checks on an event loop were charged to nobody

An independent model tester of the check path found it.

- **Symptom.** A certificate without a role opened 900 connections with 32 incomplete checks each. The replica grew by 1 GiB, while it reported 4 KiB of request memory.
- **Cause.** The loop limited such calls for each connection, and never asked the admission control.
- **Fix.** Beyond 16 KiB for a connection, the capacity of their buffers is charged to their caller, as is that of a large call that waits for its answer. Beyond the caller's share, the connection moves to grpc-go, which answers `OVERLOADED`. The cost is a few locks for each call of a client that interleaves over a dozen.
  At first, small calls were charged for large buffers that they took from the pool, which `TestLoopReleasesPendingChecks` noticed. Such buffers are no longer pooled.
- **Test.** `TestUnfinishedCallsOnALoopAreChargedToTheirCaller`.
