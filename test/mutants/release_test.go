//go:build integration

package mutants

const staleAnswer = revokedGrantAllowed + `|` + validGrantDenied

var releaseMutants = []mutant{
	{
		name:            "promise names no holder",
		edits:           []edit{{"protocol/lease/grantor.go", ", Incarnations: g.incarnations", ""}},
		scenario:        "TestRevokeIsInvisibleWhileAnIsolatedHolderHasALease",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "promise straight after a restart",
		edits:           []edit{{"protocol/lease/grantor.go", "now < g.clearFrom", "false"}},
		scenario:        "TestRestartedGrantorsHonorForgottenLeases",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "check reads below the report",
		edits:           []edit{{"protocol/exchange/exchange.go", "return max(e.reportedIndex, ", "return max("}},
		scenario:        "TestRacingCheckWaitsForOneHop",
		expectedFailure: staleAnswer,
	},
	{
		name: "release counts the applied indexes of peers",
		edits: []edit{{
			"protocol/exchange/progress.go",
			"e.observeReport(now, from.HolderID, progress.GetReportedIndex(),",
			`reportedIndex := peer.AppliedIndex
			if from.Node == e.self.Node {
				reportedIndex = progress.GetReportedIndex()
			}
			e.observeReport(now, from.HolderID, reportedIndex,`,
		}},
		scenario:        "TestWithoutSyncLeases/HeldReportKeepsARevokeUnreleasedWithoutLeaseReplies",
		expectedFailure: staleAnswer,
	},
	{
		name: "release counts applied indexes",
		edits: []edit{
			{"protocol/exchange/progress.go", "HolderID, progress.GetReportedIndex()", "HolderID, peer.AppliedIndex"},
			// The barrier would otherwise follow the applied index too, and make the holder read there.
			{"protocol/lease/grantor.go", "max(lease.barrierIndex, lease.reportedIndex)", "lease.barrierIndex"},
		},
		scenario:        "TestWithoutSyncLeases/HeldReportKeepsARevokeUnreleased",
		expectedFailure: staleAnswer,
	},
	{
		name: "exit notice ends every lease of the node",
		edits: []edit{{
			"protocol/exit_notice.go", "Incarnation: notice.Incarnation}", "Incarnation: m.node.peers.GetPeer(notice.Node).Incarnation}",
		}},
		scenario:        "TestDelayedExitNoticeEndsNoLaterLease",
		expectedFailure: revokedGrantAllowed,
	},
}
