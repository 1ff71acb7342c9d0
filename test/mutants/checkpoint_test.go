//go:build integration

package mutants

const differsFromRebuilt = "but the rebuilt index decides"

var checkpointMutants = []mutant{
	{
		name:            "replicas compare only their logs",
		edits:           []edit{{"protocol/node.go", "n.member.observePeerDigest(envelope)", ""}},
		scenario:        "TestReplicaWithOtherOutcomesStopsAndRejoins",
		expectedFailure: "still runs with a damaged state",
	},
	{
		name:            "a checkpoint of another history is loaded",
		edits:           []edit{{"storage/checkpoint/file.go", "if r.cursor != target {", "if false {"}},
		testPackage:     "storage",
		scenario:        "TestUnusableCheckpointIsDeletedAndTheIndexRebuilt",
		expectedFailure: differsFromRebuilt,
	},
	{
		name:            "a revocation bypasses the checkpoint's write barrier",
		edits:           []edit{{"state/index/revocation.go", "x.arena.editGrant(ref)", "x.arena.getGrant(ref)"}},
		testPackage:     "storage",
		scenario:        "TestIndexAfterRandomCrashesDecidesAsARebuiltOne",
		expectedFailure: differsFromRebuilt,
	},
}
