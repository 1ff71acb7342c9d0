//go:build integration

package mutants

const sharedViewFile = "protocol/shared_view.go"

var checkProcessMutants = []mutant{
	{
		name:            "view shared after the messages",
		edits:           []edit{{"protocol/view.go", "n.shareView(n.view.Load())", "n.shareView(previous)"}},
		scenario:        "TestCheckProcessOfAPausedReplicaAnswersOnlyUnderItsLease",
		expectedFailure: "sent a message before it shared its view",
	},
	{
		name: "check process with the clocks of its view",
		edits: []edit{{sharedViewFile, "batch.Wait = Wait{}", `batch.Wait, batch.Stamp = Wait{}, clock.Stamp{}
			readClocks = func() clock.Reading { return s.leaseSentAt }`}},
		scenario:        "TestCheckProcessOfAPausedReplicaAnswersOnlyUnderItsLease",
		expectedFailure: revokedGrantAllowed + "|" + intervalMissesTime,
	},
	{
		name:            "no second clock read in the check process",
		edits:           []edit{{sharedViewFile, "confirmation := view.getProof(batch, readClocks())", "confirmation := before"}},
		expectedFailure: intervalMissesTime,
	},
	{
		name:            "check process with the rights of an earlier policy",
		edits:           []edit{{sharedViewFile, "rights.Generation != s.accessGeneration", "rights.Generation == 0"}},
		scenario:        "TestChangesOfAccessAreLinearizable",
		expectedFailure: "applied an old access rule",
	},
	{
		name:            "check process with the rights at the read index",
		edits:           []edit{{sharedViewFile, "caller, math.MaxUint64)", "caller, min(v.readIndex, math.MaxUint64))"}},
		scenario:        "TestChangesOfAccessAreLinearizable",
		expectedFailure: "applied an old access rule",
	},
	{
		name:            "check process that accepts an expired credential",
		edits:           []edit{{sharedViewFile, " || !isWithinValidity(batch.Caller, before.interval)", ""}},
		scenario:        "TestCheckProcessRefusesAnExpiredCredential",
		expectedFailure: "the check process answered: true",
	},
	{
		name:            "expensive check confirmed by the clocks from before it",
		edits:           []edit{{"protocol/check.go", "after = c.getLatestProof(batch)", "after = before"}},
		scenario:        "TestExpensiveCheckOutlastsItsLease",
		expectedFailure: "expected EXPIRED",
	},
	{
		name:            "expensive check confirmed under the lease from before it",
		edits:           []edit{{"protocol/check.go", "after = c.getLatestProof(batch)", "after = c.getProof(view, batch)"}},
		scenario:        "TestExpensiveCheckOutlastsItsLease",
		expectedFailure: "expected ALLOWED",
	},
	{
		name:            "check process without the lifetime pipe",
		edits:           []edit{{"server/checkprocess/child.go", "append(files, options.LifetimePipe)", "files"}},
		testPackage:     "../test/faults",
		scenario:        "TestCheckProcessEndsBeforeItsReplicaIsReportedGone",
		expectedFailure: "has the lifetime pipe is false",
	},
	{
		name:            "check process without the VMClock fence",
		edits:           []edit{{"server/checkprocess/backend.go", "b.generation.CheckGeneration()", ""}},
		testPackage:     "../test/faults",
		scenario:        "TestCheckProcessAnswersNothingAfterASnapshot",
		expectedFailure: "a check was decided|the check process has exited",
	},
}
