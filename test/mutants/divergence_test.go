//go:build integration

package mutants

var divergenceMutants = []mutant{
	{
		name:            "split replica continues to serve",
		edits:           []edit{{"protocol/divergence/detector.go", "d.hasDiverged || d.IsSplit()", "d.hasDiverged"}},
		scenario:        "TestSplitVotersRefuseUntilAnOperatorKeepsOneSide",
		expectedFailure: `expected a split`,
	},
	{
		name:            "split needs more differing voters than are running",
		edits:           []edit{{"protocol/divergence/split.go", " || now-c.disputedAt >= agreementTimeout", ""}},
		scenario:        "TestReturningVoterEndsASplit",
		expectedFailure: `expected a split`,
	},
	{
		name:            "split replica serves after a restart",
		edits:           []edit{{"protocol/divergence/split.go", " || agreedIndex == 0", ""}},
		scenario:        "TestRestartOfSplitVotersGivesNoAnswer",
		expectedFailure: `expected that it cannot decide`,
	},
	{
		name:            "emptied side replays the log that the replicas disagree about",
		edits:           []edit{{"protocol/divergence.go", "m.node.disk.DisableFullReplay()", ""}},
		scenario:        "TestSplitVotersRefuseUntilAnOperatorKeepsOneSide",
		expectedFailure: `is not ready|expected the outcome hash|halted`,
	},
}
