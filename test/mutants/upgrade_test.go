//go:build integration

package mutants

var upgradeMutants = []mutant{
	{
		name:            "messages of unsupported versions are used",
		edits:           []edit{{"protocol/format.go", "return !isRefused", "return true"}},
		scenario:        "TestPeersOfUnsupportedVersionsAreRefused",
		expectedFailure: "expected the upgrade step",
	},
	{
		name:            "previous version is accepted in an earlier format",
		edits:           []edit{{"protocol/format.go", "return migration.Format5", "return migration.Format4"}},
		scenario:        "TestPreviousVersionIsRefusedInAnEarlierFormat",
		expectedFailure: "expected the upgrade step",
	},
	{
		name:            "disk of an earlier format resumes its Raft ID",
		edits:           []edit{{"protocol/format.go", "GetClusterFormat() < migration.MinServingFormat", "GetClusterFormat() < 1"}},
		scenario:        "TestStoppedClusterMigratesBeforeItServes",
		expectedFailure: "a1 serves without c1",
	},
	{
		name:            "absent check replica prevents a migration",
		edits:           []edit{{"protocol/format.go", "max(current, supported) >= migration.MinServingFormat", "true"}},
		scenario:        "TestStoppedClusterMigratesBeforeItServes",
		expectedFailure: "FAIL: TestStoppedClusterMigratesBeforeItServes",
	},
}
