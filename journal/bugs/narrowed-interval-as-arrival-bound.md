# A stream check's interval ended before the call began

- **Symptom.** Seed 2,042,001,416 answered two checks with an interval that ended about 100 ms before they were sent. Such a check could allow a grant that long after its expiry.
  It needed `may-freeze` with `independent_callers`, and a check that waited for a quorum round across a freeze. No release had the bug.
- **Cause.** The round also renewed the lease, so two rules lowered the upper bound in turn. The first lowers it to a bound of the time at which the caller sent the check.
  The second took that result for a bound of the present time, and subtracted the check's wait from it again.
- **Fix.** The second rule starts from the interval before the first.
- **Tests.** `TestStreamIntervalAfterAFreezeIsNotBeforeTheCall`, and a mutant. The scenario and the seed both fail without the fix. One of about 27,000 seeds found it.
