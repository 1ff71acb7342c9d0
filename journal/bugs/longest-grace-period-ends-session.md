# The longest grace period ended every session at once

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** with `SessionGracePeriod: math.MaxInt64`, `exec` exited with 75 at once.
- **Cause:** the end of the lease overflowed.
- **Fix:** the client limits the grace period and the margin to 100 years.
- **Test:** `TestLongestGracePeriodEndsNoSession`.
