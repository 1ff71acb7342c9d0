# After a stall, `BatchCheck` denied a grant a second before its expiry

An independent model tester of the promises found it in a history.

- **Symptom.** The cluster answered a stalled `Explain` with `ALLOWED`, and the SDK returned `VALIDITY_UNCERTAIN`.
- **Cause.** The SDK adds the time since the sending to the decision's time. It took that bound as final for the last grant, however slow the call had been.
- **First fix.** A call of the first round that took over 300 ms was repeated. A stall in a later round still gave the denial.
- **Fix.** All calls of a batch share the tightest bound on the cluster's time that any of them has given, so a stall no longer adds to it.
  Until one call has allowed within 300 ms, an allow that may have expired is requested again. A denial is thus early by at most the fastest call's duration.
- **Cost.** If every call takes over 300 ms during an [expiry storm](bug-batch-check-repeats-in-expiry-storm.md), the batch can time out where it used to deny.
- **Test.** `TestBatchCheckAllowsAfterSlowExplains`, `TestStalledCallOfABatchUsesTheClockOfAFasterOne`
