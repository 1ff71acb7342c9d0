# The history checker accepted an action that returned to a delegation

- **Found by:** an independent model reviewer of the changed tests.
- **Symptom:** it permitted both answers after an action had left a set and returned.
- **Cause:** only its lower bound had the rule of format 4.
- **Fix:** both bounds have it, unless `Options.SpansUpgrade` is set.
- **Cost:** a history with an upgrade still permits both answers.
- **Test:** `TestRemovedActionNeverReturnsToADelegation`.
