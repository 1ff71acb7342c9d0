//go:build integration

package mutants

var availabilityMutants = []mutant{
	{
		name:            "message of an earlier boot interrupts a working link",
		edits:           []edit{{"protocol/continuity/link.go", "if isInUse {", "if isInUse && header.ToEpoch <= l.Counter.Epoch {"}},
		scenario:        "TestMessageOfAnEarlierBootCostsNoTrust",
		expectedFailure: healthyNodeRefuses,
	},
	{
		name:            "slow leader keeps leading",
		edits:           []edit{{"protocol/election/handover.go", " || s.IsSlow", ""}},
		scenario:        "TestLeaderWithASlowDiskHandsOver",
		expectedFailure: `still leads`,
	},
	{
		name:            "leader sends no receipts",
		edits:           []edit{{"protocol/raft_member.go", "m.leadership.collectReceipts()", ""}},
		scenario:        "TestSlowWriteKeepsItsRefusal",
		expectedFailure: `returned error OUTCOME_UNKNOWN`,
	},
	{
		name:            "the limit of the lag ignores the distance",
		edits:           []edit{{"protocol/exchange/lag.go", "getSample(maxApplyLag + extraDelay)", "getSample(maxApplyLag)"}},
		scenario:        "TestDistantCheckReplicasDoNotCountAsLagging",
		expectedFailure: `LAGGING`,
	},
}
