//go:build integration

package mutants

// sdkMutants break the checks of the SDK, and the explanations that they rely on.
var sdkMutants = []mutant{
	{
		name: "the SDK allows every result of a stream",
		edits: []edit{
			{"../client/stream_receive.go", "answered.finish(decision, nil)", "decision.Allowed = true\nanswered.finish(decision, nil)"},
		},
		testPackage:     "../client",
		scenario:        "TestCheckReturnsDecisions",
		expectedFailure: "unexpected denial",
	},
	{
		name: "the SDK returns an allow that expired in transit",
		edits: []edit{
			{"../client/check.go", "d.Latest.Add(elapsed)", "d.Latest"},
		},
		testPackage:     "../client",
		scenario:        "TestLateAllowIsAskedAgain",
		expectedFailure: "expected EXPIRED",
	},
	{
		name: "a batch returns an allow that expired during the call",
		edits: []edit{
			{"../client/batch_check.go", "case len(expired) == 0:", "case true:"},
		},
		testPackage:     "../client",
		scenario:        "TestBatchCheckEndsWhileItsGrantsExpire",
		expectedFailure: "expired during the call",
	},
	{
		name: "a batch resends a grant past its revocation",
		edits: []edit{
			{"../client/write.go", "if !finished.DependsOnOrder(item.write) {", "if true {"},
		},
		testPackage:     "../client",
		scenario:        "TestBatchResendsNoWritePastOneThatDependsOnTheOrder",
		expectedFailure: "the first write is resent",
	},
	{
		name: "a repeated batch runs a grant after its revocation",
		edits: []edit{
			{"state/apply.go", "idempotency.CheckBatchOrder(e, laterIDs,", "idempotency.CheckBatchOrder(e, nil,"},
		},
		testPackage:     "protocol/sequencer",
		scenario:        "TestRepeatedBatchRunsNoGrantAfterItsRevocation",
		expectedFailure: "check of alice",
	},
	{
		name:            "an order constraint reads an outcome that is due for reclamation",
		edits:           []edit{{"state/tables/outcome.go", "!HasLeftRetryWindow(id, v.Summary.Floor) && ", ""}},
		testPackage:     "state/idempotency",
		scenario:        "TestExpiredLaterIDHasOneEffectWhetherOrNotItsOutcomeIsReclaimed",
		expectedFailure: "has already run",
	},
	{
		name: "a leader logs an expired order constraint for replicas of earlier versions",
		edits: []edit{
			{"protocol/leadership.go", "l.sequencer.OmitOldConstraints(entry, n.summary.GetClusterFormat(), n.summary.Floor)", ""},
		},
		scenario:        "TestLogOfAnEarlierFormatHasNoConstraintWithAnExpiredID",
		expectedFailure: "constraint count",
	},
	{
		name: "an explanation has the first valid path",
		edits: []edit{
			{"state/index/group_query.go", "stride := model.Time(0); best.Reason == pb.Reason_ALLOWED;", "stride := model.Time(0); false;"},
		},
		testPackage:     "state/queries",
		scenario:        "TestExplainShowsThePathThatEndsLast",
		expectedFailure: "lifetime of",
	},
	{
		name: "a truncated explanation has the newest grants",
		edits: []edit{
			{"state/queries/explain.go", "cmp.Compare(b.getExpiry(), a.getExpiry())", "0"},
		},
		testPackage:     "state/queries",
		scenario:        "TestTruncatedExplanationHasTheGrantThatEndsLast",
		expectedFailure: "lifetime is 4s",
	},
}
