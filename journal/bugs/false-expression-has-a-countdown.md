# Open: My access shows a countdown for a grant whose expression is always false

- **Found by:** a model that tested the console for version 0.6.0.
- **Symptom:** the row has a countdown and no refusal, while every check answers `CONDITION_FAILED`.
- **Cause:** not examined.
- **Fix:** none has been tried.
- **Test:** `TestKnownIssueMyAccessShowsNoRefusalForAFalseExpression` is expected to fail.
