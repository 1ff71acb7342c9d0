//go:build integration

package mutants

// sessionMutants break the sessions of the SDK, and their evaluation in a replica.
var sessionMutants = []mutant{
	{
		name: "a session starts without looking for a takeover",
		edits: []edit{
			{"../client/session.go", "if lead >= minLead {", "if lead >= minLead || true {"},
		},
		testPackage:     "../client",
		scenario:        "TestSessionThatStartsJustBeforeATakeoverContinues",
		expectedFailure: "DECISION_PENDING",
	},
	{
		name: "a session starts after its expiry",
		edits: []edit{
			{"../client/session_table.go", "s.expiresAt.Add(-min(t.expiryMargin, remaining/2))", "s.expiresAt.Add(time.Second - remaining)"},
		},
		testPackage:     "../client",
		scenario:        "TestSessionThatStartsJustBeforeTheLastExpiryEnds",
		expectedFailure: "expected an end from 0s to 90ms",
	},
	{
		name: "a session keeps the expiry of a grant that has ended",
		edits: []edit{
			{"../client/session_table.go", "expiresAt.Before(s.expiresAt) || ", ""},
		},
		testPackage:     "../client",
		scenario:        "TestSessionFallsBackToTheLongestRemainingGrant",
		expectedFailure: "the session lasted until",
	},
	{
		name: "the lease of a session runs from the arrival of its confirmation",
		edits: []edit{
			{"../client/session_table.go", "t.streamError = t.requestedAt, nil", "t.streamError = now, nil"},
		},
		testPackage:     "../client",
		scenario:        "TestDelayedConfirmationDoesNotProlongTheLease",
		expectedFailure: "the session lasted until",
	},
	{
		name: "a session is not registered again after a failover",
		edits: []edit{
			{"../client/session_table.go", "s.isFollowed, s.isRefused, t.unregistered[id] = false, false, s", "_ = id"},
		},
		testPackage:     "../client",
		scenario:        "TestSessionStopsPollingAtTheNextReplica",
		expectedFailure: "registration count",
	},
	{
		name: "a session waits for a late stream",
		edits: []edit{
			{"../client/session_poll.go", "case !t.isRefused(s):", "case !t.isRefused(s):\nreturn maxClockTime\ncase false:"},
		},
		testPackage:     "../client",
		scenario:        "TestSessionsFollowChecksWhileTheirStreamIsLate",
		expectedFailure: "the session lasted until",
	},
	{
		name: "a check of one grant confirms a later grant of a session",
		edits: []edit{
			{"../client/session_poll.go", "if allow.ExpiresAt.Before(s.expiresAt) {", "if false {"},
		},
		testPackage:     "../client",
		scenario:        "TestSessionWithALateStreamEndsWithItsLastGrant",
		expectedFailure: "the session has ended",
	},
	{
		name: "a late stream keeps the expiry of a session",
		edits: []edit{
			{"../client/session_poll.go", "if s.updatedAt <= result.sentAt &&", "if !s.isFollowed && s.updatedAt <= result.sentAt &&"},
		},
		testPackage:     "../client",
		scenario:        "TestSessionFollowsAChangeOfItsExpiryWhileItsStreamIsLate",
		expectedFailure: "the session lasted until",
	},
	{
		name: "a context is omitted at an agent",
		edits: []edit{
			{"../client/unsupported_context.go", " || !s.isDirect()", ""},
		},
		testPackage:     "../client",
		scenario:        "TestContextIsOmittedOnlyAtAReplica",
		expectedFailure: "expected reason INVALID_ARGUMENT",
	},
	{
		name: "a session misses a new membership of its delegator",
		edits: []edit{
			{"server/session/changes.go", "if access.HasReadDelegatorGroups {", "if false {"},
		},
		testPackage:     "server/session",
		scenario:        "TestMembershipOfTheDelegatorExtendsASession",
		expectedFailure: "expiry",
	},
	{
		name: "a session misses the revocation of a delegator",
		edits: []edit{
			{"state/index/continuous.go", "if record.parent != 0 {", "if false {"},
		},
		testPackage:     "server/session",
		scenario:        "TestUpdatesAgreeWithChecksAfterRandomWrites",
		expectedFailure: "the session of",
	},
	{
		name: "a session misses the removal of its delegator from a group",
		edits: []edit{
			{"state/index/continuous.go", "slices.Clone(record.getPath())", "slices.Clone(record.getPath()[:0])"},
		},
		testPackage:     "server/session",
		scenario:        "TestRemovalOfTheDelegatorFromItsGroupShortensASession",
		expectedFailure: "expiry is",
	},
	{
		name: "a session misses the removal of a membership",
		edits: []edit{
			{"state/index/continuous.go", "decision.GrantID), path...)", "decision.GrantID), path[:0]...)"},
		},
		testPackage:     "server/session",
		scenario:        "TestUpdatesAgreeWithChecksAfterRandomWrites",
		expectedFailure: "the session of",
	},
	{
		name: "a session misses a new grant with wildcards",
		edits: []edit{
			{"server/session/changes.go", "strings.Trim(segment, \"*\") == \"\"", "segment == \"\" || segment == \"**\""},
		},
		testPackage:     "server/session",
		scenario:        "TestUpdatesAgreeWithChecksAfterRandomWrites",
		expectedFailure: "the session of",
	},
	{
		name: "a session misses a renewal",
		edits: []edit{
			{"server/session/changes.go", "c.addExtension(holder, root)", "_, _ = holder, root"},
		},
		testPackage:     "server/session",
		scenario:        "TestUpdatesAgreeWithChecksAfterRandomWrites",
		expectedFailure: "the session of",
	},
	{
		name: "a session misses the change of an action set",
		edits: []edit{
			{"server/session/changes.go", "c.addScope(\"\", change.Resource.Text, mayShorten)", ""},
		},
		testPackage:     "server/session",
		scenario:        "TestUpdatesAgreeWithChecksAfterRandomWrites",
		expectedFailure: "the session of",
	},
	{
		name: "a session misses a change during its evaluation",
		edits: []edit{
			{"server/session/dependents.go", "later != nil; later", "false; later"},
		},
		testPackage:     "server/session",
		scenario:        "TestChangeDuringAnEvaluationQueuesTheSessionAgain",
		expectedFailure: "queued session count",
	},
	{
		name: "a session ignores a gap in the changes",
		edits: []edit{
			{"server/session/changes.go", "err != nil || next.Machine != previous.Machine", "err != nil && false"},
		},
		testPackage:     "server/session",
		scenario:        "TestReplacedStateEndsTheStreams",
		expectedFailure: "the stream is open",
	},
	{
		name: "sessions are confirmed after a failed proof",
		edits: []edit{
			{"server/session/proof.go", "cmp.Or(apierror.From(err), f.advanceVersion())", "f.advanceVersion(); _ = err"},
		},
		testPackage:     "server/session",
		scenario:        "TestReplicaThatCannotProveItsStateConfirmsNothing",
		expectedFailure: "the stream is open",
	},
	{
		name: "sessions are confirmed by a state from before the proof",
		edits: []edit{
			{
				"server/session/proof.go",
				"cmp.Or(apierror.From(err), f.advanceVersion())",
				"apierror.From(err); if f.hub.GetSessionCount() == 0 { _ = f.advanceVersion() }",
			},
		},
		testPackage:     "server/session",
		scenario:        "TestConfirmationFollowsTheUpdatesOfEveryAcknowledgedWrite",
		expectedFailure: "update",
	},
	{
		name: "sessions are confirmed before their evaluation",
		edits: []edit{
			{"server/session/evaluate.go", "takenCount >= s.current.endCount", "takenCount >= 0"},
		},
		testPackage:     "server/session",
		scenario:        "TestConfirmationFollowsTheUpdatesOfEveryAcknowledgedWrite",
		expectedFailure: "updates before the confirmation",
	},
	{
		name: "a session outlasts the role of its caller",
		edits: []edit{
			{"server/session/registry.go", "if registered.isForeign {", "if false && registered.isForeign {"},
		},
		testPackage:     "server/session",
		scenario:        "TestSessionOfAnotherSubjectNeedsTheCheckerRoleThroughout",
		expectedFailure: "the stream is open",
	},
}
