# Terraform lifted a deny rule whose name passed to a resource with an unknown name

Found by a model that tested the operator's tools of version 0.6.0, with random Terraform configurations.

- **Symptom.** A rule moved to a new resource, whose name came from a value that the same run created. The plan passed. The apply refused the new resource and destroyed the old one, so no rule remained.
- **Cause.** [The check of the plan](terraform-count-lifts-deny-rule.md) compared only known names.
- **Fix.** A plan fails if it destroys or renames one rule while the name of another is unknown.
- **Test.** `TestPlanFailsIfAnUnknownNameCanBeThatOfADestroyedDenyRule` and `TestUnknownNameConflictsWithTheReleaseByAnotherResourceInEitherOrder`.
- **Cost.** Such a plan also fails if the names would differ, as when two rules get new random suffixes. It passes once the source of the names has been applied with `-target`.
- **Remainder.** The same model found that the name of a tainted rule could still pass to an unknown one, because Terraform plans a tainted resource without its prior state. Now the apply refuses to delete a rule whose name it has refused to another resource. If the deletion comes first, the other resource takes the name, and the rule denies nothing in between, like any tainted one. The tests are `TestApplyKeepsATaintedDenyRuleWhoseNamePassesToAnUnknownName` and `TestRefusedClaimOfANameBlocksTheDeletionOfItsRule`.
