# After a stall, `BatchCheck` denied a grant a second before its expiry

An independent model tester of the promises found it in a history.

- **Symptom.** The cluster answered a stalled `Explain` with `ALLOWED`, and the SDK returned `VALIDITY_UNCERTAIN`.
- **Cause.** The SDK adds the time since the sending to the decision's time. It took that bound as final for the last grant, however slow the call had been.
- **Fix.** In a batch's first round of `Explain` calls, one that took over 300 ms is repeated instead of becoming a denial.
- **Cost.** One more round after such a call.
- **Remains.** A stall in a later round. Repeating those too would never end in an [expiry storm](bug-batch-check-repeats-in-expiry-storm.md) with slow calls.
- **Test.** `TestBatchCheckAsksAgainAfterASlowExplain`, and `TestKnownIssueBatchCheckDeniesAfterTwoSlowExplains` for what remains.
