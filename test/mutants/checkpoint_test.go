//go:build integration

package mutants

const differsFromRebuilt = "but the rebuilt index decides"

// omitIndexVerification removes the comparison with the state, which also refuses the checkpoints that other mutants damage.
var omitIndexVerification = edit{"storage/checkpoint/checkpoint.go", "verify(loaded); err != nil", "verify(loaded); false"}

var checkpointMutants = []mutant{
	{
		name:            "a checkpoint is not compared with the state",
		edits:           []edit{omitIndexVerification},
		testPackage:     "storage",
		scenario:        "TestDamageToTheIndexEndsWithARestart",
		expectedFailure: differsFromRebuilt,
	},
	{
		name:            "replicas compare only their logs",
		edits:           []edit{{"protocol/node.go", "n.member.observePeerDigest(envelope)", ""}},
		scenario:        "TestReplicaWithOtherOutcomesStopsAndRejoins",
		expectedFailure: "still runs with a damaged state",
	},
	{
		name:            "a checkpoint of another history is loaded",
		edits:           []edit{{"storage/checkpoint/file.go", "if r.cursor != target {", "if false {"}, omitIndexVerification},
		testPackage:     "storage",
		scenario:        "TestUnusableCheckpointIsDeletedAndTheIndexRebuilt",
		expectedFailure: differsFromRebuilt,
	},
	{
		name:            "a revocation bypasses the checkpoint's write barrier",
		edits:           []edit{{"state/index/revocation.go", "x.arena.editGrant(ref)", "x.arena.getGrant(ref)"}, omitIndexVerification},
		testPackage:     "storage",
		scenario:        "TestIndexAfterRandomCrashesDecidesAsARebuiltOne",
		expectedFailure: differsFromRebuilt,
	},
}
