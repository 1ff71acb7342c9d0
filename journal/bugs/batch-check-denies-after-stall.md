# After a stall, `BatchCheck` denied a grant a second before its expiry

An independent model tester of the promises found it in a history.

- **Symptom.** The cluster answered a stalled `Explain` with `ALLOWED`, and the SDK returned `VALIDITY_UNCERTAIN`.
- **Cause.** The SDK adds the time since the sending to the decision's time. It took that bound as final for the last grant, however slow the call had been.
- **First fix.** A call of the first round that took over 300 ms was repeated. A stall in a later round still gave the denial.
- **Fix.** All calls of a batch share the tightest bound on the cluster's time that any of them has given, so a stall no longer adds to it.
  In the second and third round, a call that took over 300 ms is repeated too, if it was 100 ms slower than the fastest.
- **Failed attempt.** A first version repeated every call until one had been fast, and none afterwards. An independent model tester of the fix showed two regressions.
  It denied a grant that was renewed during a stalled response. At a round trip of 310 ms, five expiries a second made the whole batch time out.
- **Cost.** Up to three more rounds after stalls.
- **Third fix.** If every call stalled, a denial was still early by the fastest one's duration. The client now denies by its own clock only if the result was at most 500 ms old at its receipt,
  and had at most 1 s of validity left. Otherwise it asks again, and fails with a retryable error at its timeout. A denial can thus be early by 500 ms, the default of `max_clock_uncertainty`.
- **Fourth fix.** A replica now decides such an allow again, in up to two more rounds, while five rounds still fit before the deadline. That costs those round trips.
  The client still denies by itself afterwards: if grants keep expiring less than a round trip apart, no round ends with every allow certain (`TestKnownIssueBatchCheckDeniesBeforeAReplicaWould`).
- **Test.** `TestBatchCheckLetsAReplicaDecideAnAllowThatMayHaveExpired`,
  `TestBatchCheckAllowsAfterSlowExplains`, `TestBatchCheckAllowsIfOnlyItsFirstCallIsFast`, `TestStalledCallOfABatchUsesTheClockOfAFasterOne`, `TestBatchCheckFindsARenewalDuringAStalledResponse`,
  `TestBatchCheckEndsIfAnAllowExpiresDuringEachSlowCall`, and `TestBatchCheckFailsRetryablyIfEveryCallStalls`.
