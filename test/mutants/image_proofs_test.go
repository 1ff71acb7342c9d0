//go:build integration

package mutants

var imageProofMutants = []mutant{
	{
		name:            "round barrier from the report of the holder",
		edits:           []edit{{"protocol/exchange/rounds.go", "GetBarrier(e.self.HolderID)", "GetBarrier(from.HolderID)"}},
		scenario:        "TestQuorumRoundCoversAReportThatAnImageHasForgotten/may-freeze",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "reply of version 0.4.0 without a round barrier",
		edits:           []edit{{"protocol/exchange/rounds.go", ", reply.Progress.GetAppliedIndex())", ")"}},
		scenario:        "TestQuorumRoundCoversAReportThatAnImageHasForgotten/beside.*",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "quorum round decides below its barrier",
		edits:           []edit{{proofFile, "max(horizon.Index, v.RoundBarrierIndex)", "v.ReadIndex"}},
		scenario:        "TestQuorumRoundDecidesAtItsBarrier",
		testPackage:     "protocol/check",
		expectedFailure: "index of the proof",
	},
	{
		name: "round without a nonce",
		edits: []edit{
			{"protocol/lease/holder.go", "sent.id == id && (nonce == 0 || nonce == sent.nonce)", "sent.id>>nonceBitCount == round"},
		},
		scenario:        "TestImageCountsNoReplyToARoundThatItHasForgotten",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "nonce from a generator in memory",
		edits:           []edit{{"protocol/leases.go", "n.environment.DrawNonce()", "n.random.Uint64()"}},
		scenario:        "TestImageCountsNoReplyToARoundThatItHasForgotten",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "resumable parent grants subleases",
		edits:           []edit{{parentFile, "p.node.config.mayResume()", "false"}},
		scenario:        "TestResumableParentGrantsNoSublease",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name: "nonce drawn before the round is closed",
		edits: []edit{
			{"protocol/leases.go", "nonce := n.environment.DrawNonce()", ""},
			{"protocol/leases.go", "n.views.CloseRound(", "nonce := n.environment.DrawNonce(); n.views.CloseRound("},
		},
		expectedFailure: "drew a nonce",
	},
}
