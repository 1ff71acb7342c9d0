# After a step ahead of the witnesses, a session outlasted the checks

- **Found by** a model that tested version 0.5.0.
- **Symptom.** After a step of 4 s, a session ended 3.6 s after checks had stopped allowing. If the step corrected slow clocks, that was after the true expiry.
- **Cause.** The client kept its tightest observation of the cluster's time until a lower bound contradicted it. A covered step raises only the upper bound.
- **Fix.** If an interval ends over 50 ms later than the client predicts for the arrival of the response, sessions follow that bound, until narrower intervals have arrived a second later. The tightest observation still shows that the client's clock has stood still.
- **Rejected.** Keeping an observation for only a few seconds. A step within those seconds before an expiry would still be missed.
- **Test.** `TestSessionEndsByTheUpperBoundOfACoveredStep`.
