# Terraform lifted a deny rule that both configurations declared

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** After the first element of a counted list was removed, the renamings failed because their names existed, and the last resource was destroyed with its rule. A new address did the same.
- **Cause.** Terraform destroys a resource even if the change of another one fails.
- **Fix.** The plan fails if a new or renamed rule has a name that is in use, also while other attributes are unknown.
- **Cost.** This first [failed the plan of a tainted rule](tainted-deny-rule-fails-every-plan.md) too.
- **Test.** `TestPlanFailsBeforeItLiftsADenyRuleThatMovesToAnotherResource`.
