//go:build integration

package mutants

// localAnswerMutants break the agent and package localcheck.
var localAnswerMutants = []mutant{
	{
		name: "localcheck allows every local answer",
		edits: []edit{
			{"../localcheck/localcheck.go", "Allowed: decision.Reason == client.Allowed,", "Allowed: true,"},
		},
		testPackage:     "../localcheck",
		scenario:        "TestCheckAnswersOnlyWhatItCanProve",
		expectedFailure: "allowed is true, expected false",
	},
	{
		name: "localcheck accepts a clock that can freeze",
		edits: []edit{
			{"../localcheck/localcheck.go", "if !config.HasContinuousClock {", "if false {"},
		},
		testPackage:     "../localcheck",
		scenario:        "TestNewRefusesAnInvalidConfig",
		expectedFailure: "names HasContinuousClock",
	},
	{
		name: "localcheck answers a quorum check",
		edits: []edit{
			{"../localcheck/localcheck.go", "if !query.Quorum {", "if true {"},
		},
		testPackage:     "../localcheck",
		scenario:        "TestCheckAnswersOnlyWhatItCanProve",
		expectedFailure: "index is 100, expected 300",
	},
	{
		name: "localcheck never ends a session",
		edits: []edit{
			{"../localcheck/localcheck.go", "c.cluster.ContinueSession(ctx, query, decision, sentAt)", "context.WithTimeout(ctx, time.Second)"},
		},
		testPackage:     "../localcheck",
		scenario:        "TestMiddlewareEndsARequestThatWasAllowedLocally",
		expectedFailure: "expected a denial",
	},
	{
		name: "the agent answers a quorum check",
		edits: []edit{
			{"agent/local_checks.go", "case check.Quorum:", "case false:"},
		},
		testPackage:     "agent",
		scenario:        "TestAgentAnswersOnlyWhatItCanProve",
		expectedFailure: "quorum: index is 100, expected 300",
	},
	{
		name: "the agent forwards a quorum check as a lease check",
		edits: []edit{
			{"agent/check.go", "Quorum: check.Quorum", "Quorum: false"},
		},
		testPackage:     "agent",
		scenario:        "TestAgentAnswersOnlyWhatItCanProve",
		expectedFailure: "quorum: index is 200, expected 300",
	},
	{
		name: "the agent returns an allow that expired during its batch",
		edits: []edit{
			{"agent/check.go", "check.Interval.Latest.Add(elapsed)", "check.Interval.Latest.Add(0)"},
		},
		testPackage:     "agent",
		scenario:        "TestBatchReturnsNoAllowThatExpiredDuringTheCall",
		expectedFailure: "reason is ALLOWED, expected EXPIRED",
	},
	{
		name: "an agent whose clock may freeze answers locally",
		edits: []edit{
			{"ops/daemon/agent.go", "options.HostClock != config.HostClockContinuous", "config.HostClockContinuous == \"\""},
		},
		testPackage:     "agent",
		scenario:        "TestAgentWhoseClockMayFreezeForwardsEveryCheck",
		expectedFailure: "is 100, expected 200|waiting until the agent answers",
	},
	{
		name: "a decider stays with a silent parent",
		edits: []edit{
			{"agent/local/stream.go", "case d.mirror.IsStalled():", "case false:"},
		},
		testPackage:     "agent/local",
		scenario:        "TestDeciderLeavesAFaultyParent",
		expectedFailure: "no local answers",
	},
}
