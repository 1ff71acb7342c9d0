# Terraform lifted a tainted deny rule whose name passed to another resource

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A list of rules under `count` got a new first element while its only rule was tainted. The plan passed, the creation under the second address failed, and the destruction of the first lifted the rule.
- **Cause.** [An earlier fix](tainted-deny-rule-fails-every-plan.md) accepted a creation under a name that any resource had refreshed. A tainted resource has no prior state in its plan, so it never released its former name.
- **Fix.** Such a creation must be the plan's only deny rule without a prior state, and so is the tainted resource itself.
- **Test.** `TestPlanFailsBeforeTheNameOfATaintedDenyRulePassesToAnotherResource`
- **Cost.** A plan with a tainted rule and another new or tainted one needs `untaint` or `-target`.
