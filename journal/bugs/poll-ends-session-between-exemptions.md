# A failover ended a session between two memberships that a deny rule excepts

- **Found by:** a model that tested the fixes for version 0.6.0.
- **Symptom:** 3 of 48 valid sessions ended with `DENIED_BY_RULE` when their replica was paused just before the boundary.
- **Cause:** a check denies while its decision interval contains that boundary, and the client took that denial as final.
- **Fix:** if the access was known to last longer, the client repeats the check after that interval, and at most 250 ms later.
- **Second fix:** a decision interval of over 250 ms still ended the session. The client now also calls `Explain`, which sets `session_expires_at` if the access is continuous through its whole interval.
- **Test:** `TestPolledSessionEndsByADenyRuleButNotAtTheBoundaryOfAnExemption`, `TestWideIntervalEndsNoPolledSessionBetweenTwoExemptions` and `TestExplainHasASessionExpiryBetweenTwoExemptionsWithoutAGap`.
- **Cost:** while a stream is late, a new deny rule ends a session one check later. It also costs a call of `Explain`, which must return within those 250 ms if the interval is wider.
