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
		edits:           []edit{{sharedViewFile, " || credentialPolicy.Authenticate(batch.Caller, before.interval) != nil", ""}},
		scenario:        "TestCheckProcessRefusesAnExpiredCredential",
		expectedFailure: "the check process answered: true",
	},
}
