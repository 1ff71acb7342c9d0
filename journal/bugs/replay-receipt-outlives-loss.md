# Beside the third release, the receipt of a replay applied to a later data loss

Found by an independent model tester of the recovery fixes.

- **Symptom.** `accept-grants` took the receipt of an earlier loss, and revived a revoked grant. It refused a valid one if an upgraded node answered first.
- **Cause.** The receipt named the loss by the history ID, which that release does not report.
- **Fix.** It also names the recovery certificate, which `accept-data-loss` issues anew for each loss. The ID is compared only if both are known.
- **Cost.** None.
- **Test.** `TestOnlyACompleteReplayOfThisDataLossPermitsAcceptGrants`.
