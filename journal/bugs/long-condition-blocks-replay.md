# The replay of a change of a long condition needed an operator

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** `replay-audit` failed if the restored and the lost version of a condition together exceeded a limit, as after the removal of one of 26 networks. Version 0.5.0 put the lost version, even if that allowed more.
- **Cause:** the replay puts the conjunction of both versions, so that it widens nothing, and concatenated their texts.
- **Fix:** if that text is beyond a limit, `ConjoinCompactly` writes the common operands and list elements once. A version that implies the other is put as it was written.
- **Still open:** two long versions with little in common have no conjunction within the limits, which bound each replica's work. Either version alone can allow too much, and `false` would refuse valid grants. The error prints the lost version and says how to continue. No grant allows anything meanwhile.
- **Tests:** `TestReplayConjoinsTheVersionsOfALongCondition`, `TestCompactConjunctionIsTrueExactlyIfBothExpressionsAre`. `TestKnownIssueReplayOfARewrittenLongConditionNeedsAnOperator` is expected to fail.
