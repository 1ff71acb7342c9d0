//go:build integration

package mutants

var consensusMutants = []mutant{
	{
		name: "vote request leaves before its term is durable",
		edits: []edit{
			{"protocol/consensus.go", "case message.GetType() == raftpb.MsgVote:", "case false:"},
			// This invariant would fail at the first election, and hide the consequence.
			{"dev/sim/durability.go", "assertsTerm && term > syncedTerm", "assertsTerm && false"},
		},
		scenario:        "TestCandidateWithAFaultyDiskLeadsNoTermTwice",
		expectedFailure: `leads term \d+ twice`,
	},
	{
		name:            "swap waits for the latest released index",
		edits:           []edit{{"protocol/reconfigure.go", "if l.swapIndex == 0 ||", "if true ||"}},
		scenario:        "TestDistantVoterRejoinsWhileEntriesAreReleased",
		expectedFailure: `c1 is not ready`,
	},
	{
		name:            "cold start compares only terms and indexes",
		edits:           []edit{{"protocol/recover.go", "d.getLogSummary(),", "nil,"}},
		scenario:        "TestDetectedImageOfALeaderWinsNoColdStart",
		expectedFailure: `applied another history|` + unexpectedAllowed,
	},
	{
		name:            "rejoin discards applied entries",
		edits:           []edit{{"protocol/recovery/recovery.go", "probe.Log = local.Log", ""}},
		scenario:        "TestRejoiningVotersReportAFork",
		expectedFailure: `expected a wait for accept-data-loss`,
	},
	{
		name:            "links are reset before the disk is marked as old",
		edits:           []edit{{"protocol/links.go", "n.diskWork.afterAction = n.links.ResetLinks", "n.links.ResetLinks()"}},
		scenario:        "TestImageIsDetectedAgainAfterAHungSync",
		expectedFailure: `waiting for the detection of the image`,
	},
}
