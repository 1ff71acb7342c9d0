# A put of a deny rule parsed every other rule

- **Found by:** a model that measured each feature at its limits.
- **Symptom:** a batch of 1,000 puts took 11 to over 40 s, and ended in `OUTCOME_UNKNOWN`.
- **Cause:** the limits on rules and shapes were counted anew for each put.
- **Fix:** the summary keeps the counts, which are computed again only after a load or an expiry.
- **Test:** `TestPutOfADenyRuleDoesNotExamineTheOtherRules`, `TestLimitOnShapesOfDenyRulesFollowsExpiriesReplacementsAndDeletions`.
