//go:build integration

package mutants

var checkpointMutants = []mutant{
	{
		name:            "replicas compare only their logs",
		edits:           []edit{{"protocol/node.go", "n.member.observePeerDigest(envelope)", ""}},
		scenario:        "TestReplicaWithOtherOutcomesStopsAndRejoins",
		expectedFailure: "still runs with a damaged state",
	},
}
