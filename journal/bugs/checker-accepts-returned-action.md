# The history checker accepted an action that returned to a delegation

- **Found by:** an independent model reviewer of the changed tests.
- **Symptom:** it permitted both answers after an action had left a set and returned.
- **Cause:** only its lower bound had the rule of format 4.
- **Fix:** both bounds have it. In a history with an upgrade, the replicas' statuses say which writes ran in which format. A first version permitted both answers throughout such a history.
- **Cost:** both are still permitted for the writes after the last status of the earlier format and before the first of format 4.
- **Tests:** `TestRemovedActionNeverReturnsToADelegation`, `TestEachPartOfAnUpgradeHasTheRulesOfItsFormat`.
