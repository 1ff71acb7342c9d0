# Open: the replay of a change of a long condition needs an operator

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** `replay-audit` fails if the restored and the lost version of a condition together exceed a limit, such as 2,048 bytes. Version 0.5.0 put the lost version, even if that allowed more.
- **Cause:** the replay puts the conjunction of both versions, so that it widens nothing.
- **Why it was not fixed:** either version alone can allow too much, and `false` would refuse valid grants. The error now prints the lost version, and says to put it, to run the command again, and then to put the intended one. No grant allows anything meanwhile.
- **Tests:** `TestReplaySaysHowToContinueIfAConjunctionIsRefused`. `TestKnownIssueReplayOfALongConditionNeedsAnOperator` is expected to fail.
