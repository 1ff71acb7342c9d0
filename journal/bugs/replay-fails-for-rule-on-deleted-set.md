# `replay-audit` never completed if a deny rule had gained an action through a set that was then deleted

- **Found by:** a model whose history checker ended each run with an accepted data loss.
- **Symptom:** every run of the replay failed, the rule lacked the gained action, and `accept-grants` refused.
- **Cause:** the replay repeats the set's deletion, and then put the rule again with all the sets that it lists. A put may name no deleted set.
- **Fix:** the put omits the deleted sets, whose actions it already has. A deleted group needs nothing, because its deletion removes it from every rule.
- **Cost:** one read for each set of such a rule.
- **Test:** `TestReplayKeepsTheActionsThatARuleHadThroughADeletedSet` failed before the fix.
