# `doctor` and the console blamed a correct clock

- **Found by:** an independent model tester of the console.
- **Symptom:** with two voters down and one wrong witness, all three clocks were named. Three stepped witnesses were called silent.
- **Cause:** without a quorum interval, every node reports a disagreement.
- **Fix:** a node whose evidence overlaps most of what it has is not blamed, and is the console's reference. For three voters without evidence, the console names both causes.
- **Cost:** none.
- **Tests:** `TestOnlyTheWrongClockIsNamedWhileTwoVotersAreDown`, `TestDiagnoseLocally`.
