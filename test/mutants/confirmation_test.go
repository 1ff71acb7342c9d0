//go:build integration

package mutants

const (
	askerFile          = "protocol/confirmation/asker.go"
	confirmerFile      = "protocol/confirmation/confirmer.go"
	confirmedCheckFile = "protocol/check/confirmation.go"
	writeEvidenceFile  = "protocol/write_evidence.go"
)

// newAskerMutant returns a mutant that a unit test of package confirmation catches.
func newAskerMutant(name, test string, change edit) mutant {
	return mutant{name: name, edits: []edit{change}, scenario: test, testPackage: "protocol/confirmation", expectedFailure: "confirmed"}
}

var confirmationMutants = []mutant{
	newAskerMutant("call joins a confirmation in flight", "TestCallJoinsNoRoundThatWasSent",
		edit{askerFile, "return a.latest.round + 1", "return a.latest.round"}),
	newAskerMutant("one confirmer counts as two", "TestTwoConfirmersMustBothAnswer",
		edit{askerFile, "confirmerCount: confirmerCount", "confirmerCount: 1"}),
	newAskerMutant("earlier reply of the second confirmer counts", "TestTwoConfirmersMustBothAnswer",
		edit{askerFile, "c.answeredRound >= round", "c.answeredRound > 0"}),
	newAskerMutant("lowest index of two confirmers", "TestTwoConfirmersMustBothAnswer",
		edit{askerFile, "max(combined.ReadIndex,", "min(combined.ReadIndex,"}),
	newAskerMutant("lower bound of one machine", "TestTwoConfirmersMustBothAnswer",
		edit{"protocol/confirmation/reply.go", "min(interval.Earliest, r.Interval.Earliest)", "interval.Earliest"}),
	newAskerMutant("two confirmers of one zone", "TestOnlyDifferentZonesCount", edit{askerFile, "other.Zone == c.Zone", "false"}),
	newAskerMutant("confirmer in the zone of the replica", "TestOnlyDifferentZonesCount", edit{askerFile, "case a.zone:", `case "-":`}),
	newAskerMutant("confirmer without a zone", "TestOnlyDifferentZonesCount", edit{askerFile, `case "":`, `case "-":`}),
	newAskerMutant("refusal counts as a confirmation", "TestRefusalGoesToTheNextConfirmer",
		edit{confirmerFile, "case reply.IsRefusal():", "case false:"}),
	newAskerMutant("confirmers of two histories", "TestRepliesOfDifferentHistoriesConfirmNothing",
		edit{askerFile, " && c.reply.HistoryID == historyID", ""}),
	{
		name:            "confirmation with a nonce from memory",
		edits:           []edit{{askerFile, "nonce: a.sender.DrawNonce()", "nonce: a.latest.round + 1"}},
		scenario:        "TestImageCountsNoReplyToAConfirmationThatItHasForgotten",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "call uses a confirmation from before its arrival",
		edits:           []edit{{confirmedCheckFile, " && result.Round >= w.confirmationRound", ""}},
		scenario:        "TestConfirmerExposesAnImageWithinItsLease",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name: "confirmed index need not be applied",
		edits: []edit{
			{confirmedCheckFile, " || reply.ReadIndex > v.AppliedIndex", ""},
			{confirmedCheckFile, " && appliedIndex >= w.arrival.confirmation.ReadIndex", ""},
		},
		scenario:        "TestConfirmerExposesAnImageWithinItsLease",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "check decides below the confirmed index",
		edits:           []edit{{proofFile, "max(horizon.Index, confirmed.ReadIndex)", "v.ReadIndex"}},
		scenario:        "TestConfirmedCheckReadsAtTheReportOfItsConfirmer",
		expectedFailure: "expected a wait for the release",
	},
	{
		name:            "confirmer states its released index",
		edits:           []edit{{confirmedCheckFile, "ReadIndex: v.ReadIndex", "ReadIndex: v.ReleasedIndex"}},
		scenario:        "TestConfirmedCheckReadsAtTheReportOfItsConfirmer",
		expectedFailure: "expected a wait for the release",
	},
	{
		name:            "confirmer without a lease",
		edits:           []edit{{confirmedCheckFile, " || v.GetLeaseRemaining(now) <= 0", ""}},
		scenario:        "TestConfirmationNeedsTheLeasesOfBothMachines",
		expectedFailure: "expected a refusal",
	},
	{
		name:            "confirmed replica without a lease",
		edits:           []edit{{confirmedCheckFile, " && v.GetLeaseRemaining(now) > 0", ""}},
		scenario:        "TestConfirmationNeedsTheLeasesOfBothMachines",
		expectedFailure: "expected a quorum round",
	},
	{
		name:            "confirmer of another history",
		edits:           []edit{{confirmedCheckFile, " || reply.HistoryID != v.HistoryID", ""}},
		scenario:        "TestUnsuitableConfirmationCostsAQuorumRound",
		expectedFailure: "expected a quorum round",
	},
	{
		name:            "check ignores the confirmed interval",
		edits:           []edit{{proofFile, "confirmed.CoverInterval(v.narrowOwnInterval(interval, now), v.Floor)", "(interval)"}},
		scenario:        "TestConfirmerSuppliesTheTimeAfterAShortFreeze",
		expectedFailure: "upper bound of a check",
	},
	{
		name:            "a delayed round does not bound the arrival",
		edits:           []edit{{proofFile, "max(arrivedBy, v.narrow", "max(0*arrivedBy, v.narrow"}},
		scenario:        "TestIntervalAfterAFreezeIsNotBeforeTheArrival",
		expectedFailure: "missed its call",
	},
	{
		name:            "the arrival bound comes from the narrowed interval",
		edits:           []edit{{proofFile, "Latest(present, now), now)", "Latest(interval, now), now); _ = present"}},
		scenario:        "TestStreamIntervalAfterAFreezeIsNotBeforeTheCall",
		expectedFailure: "missed its call",
	},
	{
		name:            "read ignores the confirmed interval",
		edits:           []edit{{"protocol/check/read.go", "kind == freshness.Confirmation", "false"}},
		scenario:        "TestConfirmerSuppliesTheTimeAfterAShortFreeze",
		expectedFailure: "upper bound of a read",
	},
	{
		name:            "write ignores the confirmed interval",
		edits:           []edit{{writeEvidenceFile, "confirmed.Round, confirmed.Interval.Latest", "confirmed.Round, model.MinTime"}},
		scenario:        "TestConfirmerSuppliesTheTimeAfterAShortFreeze",
		expectedFailure: "upper bound of a write",
	},
	{
		name:            "confirmation serves CONSISTENCY_QUORUM",
		edits:           []edit{{proofFile, "return p.Kind == freshness.QuorumRound ||", "return p.Kind >= freshness.QuorumRound ||"}},
		scenario:        "TestQuorumConsistencyIgnoresConfirmers",
		expectedFailure: "expected only the second",
	},
}
