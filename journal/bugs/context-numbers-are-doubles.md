# Conditions that treated a number of the context as an integer answered wrongly

- **Found by:** a model that tried publicly reported faults of other products on version 0.5.0.
- **Symptom:** `context.number + 1 <= 10` never allowed, and `string(context.number) != "1234567"` allowed 1234567.
- **Cause:** every JSON number is a CEL double. CEL mixes numeric types only in comparisons, and prints seven digits with an exponent.
- **Fix:** `insertCoercions` makes the arithmetic operators accept a double beside an integer, and `string()` print as JSON does. A division by an integer is ambiguous, so `condition put` refuses it. A stored one is exact.
  The first version turned a whole double into an integer. A model that tested it showed that `context.amount * 119 / 100` then truncated for 841 and failed for 10.5, so a mixed result is now always a double.
  The entry that raises the format to 6 gives every condition a new version, so replicas, agents and sessions change at one index.
- **Cost:** a rule of format 6, and a field in the agents' feed. A past lookup uses the new evaluation also for a time before the upgrade.
- **Test:** `TestJSONValuesHaveTheirPlainMeaning`, `TestCallsThatCannotSucceedAreRefused`, `TestStoredDivisionOfAContextsNumberDoesNotTruncate`, `TestStoredConditionChangesWithTheClusterFormat`.
