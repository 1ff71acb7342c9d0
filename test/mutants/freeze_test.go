//go:build integration

package mutants

var freezeMutants = []mutant{
	{
		name:            "counter stops with the witness",
		edits:           []edit{{"replica/witness/holdover.go", "Rate: 1", "Rate: 0"}},
		scenario:        "TestSlowHostClockWithoutAWitnessExtendsNoLease",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "granted leases follow a single timebase",
		edits:           []edit{{"protocol/clock/timebases.go", "counter = t.tickBudget", "counter = host"}},
		scenario:        "TestFastHostClocksWithoutACounterShortenNoGrantedLease",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "retained evidence ignores the caller's clock",
		edits:           []edit{{"protocol/clock/upper_bound.go", "max(caller.Duration, unobserved.Duration)", "unobserved.Duration"}},
		scenario:        "TestRetainedEvidenceHidesNoFreeze",
		expectedFailure: intervalMissesTime,
	},
	{
		name:            "delayed reply replaces precise evidence",
		edits:           []edit{{"protocol/clock/upper_bound.go", "if !isUsable ||", "if true || !isUsable ||"}},
		scenario:        "TestNetworkStallMakesNoValidGrantUncertain",
		expectedFailure: `the upper bound at \w+ is`,
	},
	{
		name:            "disagreeing timebases trusted",
		edits:           []edit{{"protocol/timekeeper.go", " || k.timebases.HasDisagreement()", ""}},
		scenario:        "TestSecondTimebaseFailsDuringAPause",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "caller anchor of any age",
		edits:           []edit{{"protocol/clock/caller.go", "MaxHidden:  now.MinElapsedSince(origin.receivedAt),", ""}},
		scenario:        "TestFaultyCallerClockHidesNoFreeze",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "stopped caller clock trusted",
		edits:           []edit{{proofFile, "caller.IsMeasured && ", "caller != clock.Unobserved{} && "}},
		scenario:        "TestFaultyCallerClockHidesNoFreeze",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "write uses evidence from before its arrival",
		edits:           []edit{{writeEvidenceFile, "!n.clocks.mayFreeze() {", "true {"}},
		scenario:        "TestWriteAfterAFreezeOfTheLeaderGetsANewInterval",
		expectedFailure: `not_before is .* before the request`,
	},
	{
		name:            "every caller's clock is independent",
		edits:           []edit{{proofFile, "v.HasIndependentCallers && ", ""}},
		scenario:        "TestCallerThatFreezesWithTheReplicaGetsNoStaleAnswer",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "a detected freeze changes nothing",
		edits:           []edit{{"protocol/timekeeper.go", " || k.hasFrozen", ""}},
		scenario:        "TestReplicaThatHasSeenAFreezeTrustsNoContinuousClock",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "readiness needs no proof",
		edits:           []edit{{"protocol/check/readiness.go", "kind != freshness.NoProof", "kind >= freshness.NoProof"}},
		scenario:        "TestThawedVoterReportsReadinessOnlyAfterItsRejoin",
		expectedFailure: `is ready under the Raft ID \S+ from before the freeze`,
	},
	{
		name:            "read uses evidence from before its arrival",
		edits:           []edit{{"protocol/check/view.go", "min(v.ConfirmedRound, v.Estimate.GetRound())", "v.ConfirmedRound"}},
		scenario:        "TestReadAfterAFreezeGetsANewInterval",
		expectedFailure: intervalMissesTime,
	},
}
