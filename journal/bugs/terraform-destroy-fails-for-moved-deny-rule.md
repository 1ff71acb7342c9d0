# Terraform cannot destroy a deny rule that the configuration has at another address (partly open)

- **Found by** a model that [reviewed the changed tests](../measurements/review-of-changed-tests-in-0.6.0.md).
- **Symptom.** `destroy` fails with "already exists" if the state has a rule at index 1 and the configuration has its name at index 0. A failed creation of two rules with one name could leave that state.
- **Cause.** The provider [fails a plan](terraform-count-lifts-deny-rule.md) in which a rule's name passes to another resource, and that check also runs for `destroy`.
- **Fix.** A plan fails if it gives two rules one name, so that apply creates neither, and `destroy` and the corrected configuration work. `TestPlanFailsForTwoNewDenyRulesWithOneName` shows it.
- **Cost.** Such an apply changes nothing, where it had created one of the rules and the other resources.
- **Why the rest is open.** A rule that moves without a `moved` block, or two equal names that are unknown in the plan, still give that state. A `destroy` first refreshes the state with an ordinary plan, and no request tells the provider which command is running. Without the check, an `apply` lifts the rule. A check during the apply cannot replace it, because the deletion can come before the other resource's turn. Setting `count = 0` before `destroy` avoids the failure.
- **Test.** `TestKnownIssueDestroyFailsForADenyRuleAtAnotherAddress`.
