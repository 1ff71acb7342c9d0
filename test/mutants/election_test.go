//go:build integration

package mutants

var electionMutants = []mutant{
	{
		name:            "leader cost counts every linked voter alike",
		edits:           []edit{{"protocol/election/cost.go", "unreachableCost - connectivityUnit", "0"}},
		scenario:        "TestConnectedMajorityServesBesideAPartlyConnectedLeader",
		expectedFailure: healthyNodeRefuses,
	},
	{
		name:            "missing link waits for the placement delay",
		edits:           []edit{{"protocol/election/handover.go", " || compareConnectivity(cost, ownCost) < 0", ""}},
		scenario:        "TestConnectedMajorityServesBesideAPartlyConnectedLeader",
		expectedFailure: healthyNodeRefuses,
	},
	{
		name:            "campaign order ignores links",
		edits:           []edit{{"protocol/election/timer.go", "return compareConnectivity(", "return 0 * compareConnectivity("}},
		scenario:        "TestElectionPrefersAVoterWithAllLinks",
		expectedFailure: `the write took`,
	},
}
