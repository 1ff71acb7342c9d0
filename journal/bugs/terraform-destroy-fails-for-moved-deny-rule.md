# Terraform cannot destroy a deny rule that the configuration has at another address (open)

- **Found by** a model that [reviewed the changed tests](../measurements/review-of-changed-tests-in-0.6.0.md).
- **Symptom.** `destroy` fails with "already exists" if the state has a rule at index 1 and the configuration has its name at index 0. A failed creation of two rules with one name can leave that state.
- **Cause.** The provider [fails a plan](terraform-count-lifts-deny-rule.md) in which a rule's name passes to another resource, and that check also runs for `destroy`.
- **Why it is open.** A `destroy` first refreshes the state with an ordinary plan, and no request tells the provider which command is running. Without the check, an `apply` lifts the rule. Setting `count = 0` before `destroy` avoids the failure.
- **Test.** `TestKnownIssueDestroyFailsForADenyRuleAtAnotherAddress`.
