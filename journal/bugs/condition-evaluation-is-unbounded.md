# An expression passed the cost limit, and its checks never ended

- **Found by:** a model that stressed version 0.5.0.
- **Symptom:** an expression of 370 bytes compared lists with 8^14 shared elements. Each check that reached it kept a core until a restart.
- **Cause:** CEL estimates an equality by the length of the outer list.
- **Fix:** `estimateWork` bounds the total bytes of each node's values, and from them the steps. `condition put` refuses over 10,000,000 steps on the largest context. A tenth of that refused an ordinary pattern for e-mail addresses.
  A stored expression is not evaluated on a context on which it could take over 50,000,000.
  CEL's limit at run time would slow every evaluation, and cannot interrupt one comparison.
- **Cost:** such a stored expression answers `CONDITION_FAILED` at an upgraded node at once, without waiting for the cluster format, because the alternative is a hang.
- **Test:** `TestWorkBeyondCELsEstimateIsRefused`, `TestStoredExpressionIsEvaluatedOnlyWithinTheLimit`, `TestRandomExpressionsStayWithinTheirEstimates`.
