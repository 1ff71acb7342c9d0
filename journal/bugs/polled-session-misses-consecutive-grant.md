# A failover ended sessions at the boundary between two consecutive grants

- **Found by:** a model that tested the fixes for version 0.6.0.
- **Symptom:** 612 of 48,000 valid sessions ended with `EXPIRED` when their replica was paused just before such boundaries.
- **Cause:** `continues_until` of `Explain` needs an overlap, whereas a stream joins grants that touch. The client replaced the stream's expiry with the shorter one.
- **Fix:** `Explain` returns `session_expires_at`, from the search that streams use. Without that field, an expiry is not final if a scheduled candidate starts by then. A session that only replicas of version 0.4.0 check still ends at such a boundary.
- **Test:** `TestSessionExpiryOfExplainIncludesAConsecutiveGrant`, `TestExpiryOfAnEarlierReplicaIsNotFinalBeforeAConsecutiveGrant`, and "consecutive grants" in `TestSessionFollowsAChangeOfItsExpiryWhileItsStreamIsLate`.
- **Cost:** a new field, and at least two more searches for each explanation of an allow.
