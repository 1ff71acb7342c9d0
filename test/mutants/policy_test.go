//go:build integration

package mutants

// policyMutants break deny rules and conditions.
var policyMutants = []mutant{
	{
		name: "a false condition is uncertain",
		edits: []edit{
			{"model/condition/evaluate.go", "case err == nil:", "case err == nil: result.Reason = pb.Reason_VALIDITY_UNCERTAIN"},
		},
		hasPolicy:       true,
		expectedFailure: "no path to a matching grant gives the reason|the reason is not true of any link",
	},
	{
		name:            "a true condition is uncertain",
		edits:           []edit{{"model/condition/evaluate.go", "= pb.Reason_ALLOWED", "= pb.Reason_VALIDITY_UNCERTAIN"}},
		hasPolicy:       true,
		expectedFailure: "a valid path leads to a matching grant",
	},
	{
		name:            "a grant to everyone allows a suspended subject",
		edits:           []edit{{"state/index/everyone.go", "if isSuspended {", "if isSuspended && false {"}},
		scenario:        "TestGrantToEveryoneExcludesASuspendedSubject",
		expectedFailure: "no valid path leads to the named grant",
	},
	{
		name: "an atomic write applies the steps before a refused one",
		edits: []edit{
			{
				"state/execution/atomic.go",
				"= t, TrialPass, nil, nil",
				"= t, TrialPass, nil, nil\ndefer func() { if refusal != nil { _ = runSteps(e) } }()",
			},
		},
		hasPolicy:       true,
		expectedFailure: "wrong (allow|refusal)",
	},
	{
		name: "a check does not wait for the change of a condition",
		edits: []edit{
			{"state/index/condition_decide.go", "return version, version.index", "return version, 0"},
		},
		hasPolicy:       true,
		expectedFailure: "a condition of the named grant does not hold",
	},
	{
		name: "a delegation does not inherit a condition",
		edits: []edit{
			{"state/index/add.go", "(flagActionSets | flagConditions)", "flagActionSets"},
		},
		hasPolicy:       true,
		expectedFailure: "a condition of the named grant does not hold",
	},
	{
		name: "the check index lacks the groups that a condition requires",
		edits: []edit{
			{"state/feed/policy.go", " RequiredGroups: encoded.RequiredGroups,", ""},
		},
		hasPolicy:       true,
		expectedFailure: "a condition of the named grant does not hold",
	},
	{
		name: "an allow does not wait for the deletion of a deny rule",
		edits: []edit{
			{"state/index/deny_rule_decide.go", "effect.ChangedIndex = endedIndex", ""},
		},
		hasPolicy:       true,
		expectedFailure: "a deny rule overrides the allow",
	},
	{
		name: "a denial does not wait for a new deny rule",
		edits: []edit{
			{"state/index/deny_rule_decide.go", "max(rule.createdIndex, exemption.ChangedIndex)", "exemption.ChangedIndex"},
		},
		hasPolicy:       true,
		expectedFailure: "no deny rule overrides the grants",
	},
	{
		name: "an allow outlasts the start of a deny rule",
		edits: []edit{
			{"state/index/deny_rule_decide.go", "effect.ExpiresAt = rule.notBefore", ""},
		},
		hasPolicy:       true,
		expectedFailure: "a deny rule overrides the allow",
	},
	{
		name: "a denial does not wait for the renewal of an exemption",
		edits: []edit{
			{"state/index/renewal.go", " || widened[0].IsExemptionUncertain", ""},
		},
		scenario:        "TestDelayedRenewalOfAnExemptionFollowsNoDenial",
		expectedFailure: "expected only ALLOWED",
	},
}
