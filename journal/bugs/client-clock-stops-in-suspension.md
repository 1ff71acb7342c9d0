# The SDK's clock stopped while its machine was suspended

Found by a model that read the manual, the journal and the tests.

- **Symptom.** By reading: an allow that was on its way during a suspension is returned after its grant's expiry, and a session's deadline is late. No real suspension was run.
- **Cause.** Go's monotonic clock does not count suspensions on Linux and macOS.
- **Fix.** When the wall clock has moved relative to it, the SDK adds the suspended time from the system's clocks. The wall clock only triggers that. The session monitor enforces deadlines by this clock.
- **Cost.** One more vDSO call for each reading.
- **Test.** `TestClockCountsSuspensionsAndIgnoresStepsOfTheWallClock`
