# A tainted deny rule failed every Terraform plan

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** After `taint` or a failed provisioner, `plan`, `apply` and `destroy` failed with "already exists".
- **Cause.** Terraform plans a tainted resource without its prior state, so it looked like [a rule that moves to another resource](terraform-count-lifts-deny-rule.md).
- **Fix.** The provider tracks each name during a plan. It accepts a creation under a name that one resource has refreshed and none destroys or renames, which is the case of a tainted one.
- **Test.** `TestTaintedDenyRuleCanBeReplacedAndDestroyed`, `TestPlanFailsBeforeItLiftsADenyRuleThatMovesToAnotherResource`
- **Cost.** As with `-replace`, the rule denies nothing between its destruction and its creation, and the plan warns of that. With `-refresh=false` or `create_before_destroy`, a tainted rule still needs `untaint`.
