# A canceled watch crashed its replica, and then the others

An independent model tester of the behavior under load found it.

- **Symptom.** A watch that was canceled while the replica read an audit record of over 160 KB ended the process with an index out of range. The SDK then carried the watch to the next replica.
- **Cause.** A failed yield ends a scan without records. `ReadChanges` took the last record before it tested the error.
- **Fix.** It no longer indexes the records. Also, a panic in a call, a check, a connection or the watches' feed now ends only that, with a retryable error, and is logged as `recovered from a panic`.
  The test harness and the server's fixture fail on that line. A panic in the protocol or in apply still ends the process. That had a gap: a JSON write runs its event on the goroutine of `net/http`, which
  recovered and logged at the debug level. `runEvent` now exits by itself. The cost is a deferred call for each step.
- **Test.** `TestReadChangesStopsAtEveryFailedYield` panicked before the fix. `TestPanicEndsOnlyItsCallOrConnection` and `TestExitOnPanicOverridesContainment` cover the containment.
