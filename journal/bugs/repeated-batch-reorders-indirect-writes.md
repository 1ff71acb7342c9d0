# A repeated batch reordered writes that depend on each other through a third object

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** during a clock outage, a later write of a batch ran first, and the SDK then repeated the earlier one.
  1. After `[put_deny_rule, remove_actions]`, the rule lacked the removed action, and the command succeeded.
  2. After `[add_member, remove_member]` moved a member between groups, its requested access had ended, and the command succeeded.
  3. In `[create_group, put_deny_rule, grant]`, the rule was refused because its excepted group was missing, and the grant then ran without it.
- **Cause:** `listTargets` named only a write's direct object. A new deny rule needs no clock, so it overtook the write that creates its names.
- **Fix:**
  1. A deny rule is ordered against the changes of its action sets.
  2. The SDK does not repeat the addition, which keeps its error. The cluster accepts it when the caller sends it again, because it undoes nothing.
  3. From format 6, a rule with a missing group or action set waits for the clock (`RulesWithMissingNamesNeedClock`).
- **Cost:** during a clock outage, a mistyped group or action set in a rule gets the clock's error instead of `NOT_FOUND`.
- **Tests:** `TestEveryPairOfWritesWhoseOrderMattersIsOrdered`, `TestAdditionOfAMovedMemberIsReportedButNotRefusedAfterItsRemoval` and `TestRuleWaitsForTheClockWithTheWriteThatCreatesItsNames`.
