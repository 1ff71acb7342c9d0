# A time daemon slewed the clock that the SDK sends to replicas

- **Found by:** a model that read the code. Nobody produced a stale answer.
- **Symptom:** with `independent_callers`, a replica that had been frozen could use its lease up to 10% too long while chrony slowed the caller's clock.
- **Cause:** `caller_nanos` was Go's monotonic clock, which the kernel slews with the wall clock.
- **Fix:** once a replica has set `needs_caller_clock`, the stream's values continue at the rate of `CLOCK_MONOTONIC_RAW`, plus the machine's suspensions.
- **Test:** `TestStampsFollowTheUnslewedClock`, with a fake clock. No real daemon was run.
- **Cost:** one system call, about 0.3 µs, for each message to such a replica.
