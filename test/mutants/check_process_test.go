//go:build integration

package mutants

const (
	sharedViewFile = "protocol/check/shared_view.go"
	attemptFile    = "protocol/check/decide.go"
	proofFile      = "protocol/check/proof.go"
	rightsFile     = "protocol/check/rights.go"
)

var checkProcessMutants = []mutant{
	{
		name:            "view shared after the messages",
		edits:           []edit{{"protocol/check/checker.go", "p.share(p.checker.GetView())", "p.share(latest)"}},
		scenario:        "TestCheckProcessOfAPausedReplicaAnswersOnlyUnderItsLease",
		expectedFailure: "sent a message before it shared its view",
	},
	{
		name:            "own report counted before its view is shared",
		edits:           []edit{{"protocol/exchange/exchange.go", "e.effects.PublishView()", ""}},
		scenario:        "TestCheckProcessAllowsNoGrantThatItsReplicaHasShownRevoked",
		expectedFailure: "expected REVOKED and never ALLOWED",
	},
	{
		name: "check process with the clocks of its view",
		edits: []edit{{sharedViewFile, "view.CheckIndex = checkIndex", `view.CheckIndex, batch.Stamp = checkIndex, clock.Stamp{}
			readClocks = func() clock.Reading { return s.LeaseSentAt }`}},
		scenario:        "TestCheckProcessOfAPausedReplicaAnswersOnlyUnderItsLease",
		expectedFailure: revokedGrantAllowed + "|" + intervalMissesTime,
	},
	{
		name: "no second clock read in the check process",
		edits: []edit{{sharedViewFile, "view := s.toView()", `view, now := s.toView(), readClocks()
			readClocks = func() clock.Reading { return now }`}},
		expectedFailure: intervalMissesTime,
	},
	{
		name:            "check process with the rights of an earlier policy",
		edits:           []edit{{rightsFile, "cached.Generation != v.accessGeneration", "cached.Generation == 0"}},
		scenario:        "TestChangesOfAccessAreLinearizable",
		expectedFailure: "applied an old access rule",
	},
	{
		name:            "check process with the rights at the read index",
		edits:           []edit{{rightsFile, "caller, math.MaxUint64)", "caller, min(v.ReadIndex, math.MaxUint64))"}},
		scenario:        "TestChangesOfAccessAreLinearizable",
		expectedFailure: "applied an old access rule",
	},
	{
		name:            "check process that accepts an expired credential",
		edits:           []edit{{rightsFile, " || !isWithinValidity(batch.Caller, proof.Interval)", ""}},
		scenario:        "TestCheckProcessRefusesAnExpiredCredential",
		expectedFailure: "the check process answered: true",
	},
	{
		name:            "expensive check confirmed by the clocks from before it",
		edits:           []edit{{attemptFile, "confirmingView = getLatestView()", "return v.confirmChecks(batch, &before, counts)"}},
		scenario:        "TestExpensiveCheckOutlastsItsLease",
		expectedFailure: "expected EXPIRED",
	},
	{
		name:            "expensive check confirmed under the lease from before it",
		edits:           []edit{{attemptFile, "confirmingView = getLatestView()", ""}},
		scenario:        "TestExpensiveCheckOutlastsItsLease",
		expectedFailure: "expected ALLOWED",
	},
	{
		name:            "quorum read that accepts a lease",
		edits:           []edit{{"protocol/check/read.go", "read.Quorum || ", ""}},
		scenario:        "TestQuorumReadWaitsForARoundUnderALease",
		testPackage:     "protocol/check",
		expectedFailure: "the query ran under the lease",
	},
	{
		name:            "read that waits for no final expiry",
		edits:           []edit{{"protocol/check/read.go", "reader.AwaitsFinalExpiry()", "false"}},
		scenario:        "TestDelayedRenewalFollowsNoDenial",
		expectedFailure: "Explain answered",
	},
	{
		name:            "check process without the lifetime pipe",
		edits:           []edit{{"server/checkprocess/child.go", "files[lifetimePipe] = options.LifetimePipe", ""}},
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
