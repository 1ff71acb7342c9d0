# The tests of `now` refused a valid time, and accepted an invalid literal

- **Found by:** a model that tried publicly reported faults of other products on version 0.5.0.
- **Symptom:** `2027-01-10t04:25:55z` gave `CONDITION_FAILED`. `now.isBefore("2099-07-01")` was stored, and then refused every check.
- **Cause:** Go's parser needs uppercase letters, and CEL validates only the literals of `timestamp()`.
- **Fix:** [from format 6](context-numbers-are-doubles.md), a time is converted to uppercase, and `timestamp()` takes Unix seconds from the context. `condition put` refuses a literal that is no time.
- **Test:** `TestJSONValuesHaveTheirPlainMeaning`, `TestCallsThatCannotSucceedAreRefused`.
