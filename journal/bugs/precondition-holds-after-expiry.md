# A precondition held for an expired grant or membership

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a batch that was sent just after the expiry created new access. A grant that a data loss had suspended counted too.
- **Cause:** `checkPrecondition` compared the expiry with the interval's lower bound.
- **Fix:** with the rule `PreconditionsNeedCertainValidity`, a record must last beyond the interval and must not be suspended. `absent` still uses the floor.
- **Tests:** `TestRecordThatMayHaveEndedMeetsNoPrecondition`.
