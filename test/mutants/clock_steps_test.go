//go:build integration

package mutants

const (
	wrongTimeAdmitted = `the floor .*ahead of true time|` + intervalMissesTime
	clockStillRefuses = `is not ready: CLOCK_`
)

var clockStepMutants = []mutant{
	{
		name:            "no step tolerance",
		edits:           []edit{{"protocol/clock/baseline.go", "5 * time.Second, 2 * time.Second", "0 * time.Second, 0 * time.Second"}},
		scenario:        "TestServiceReturnsAfterASmallStepOfAllWitnesses",
		expectedFailure: clockStillRefuses,
	},
	{
		name:            "a frozen replica keeps its baseline",
		edits:           []edit{{"protocol/clock/baseline.go", "if other.isSet &&", "if false &&"}},
		scenario:        "TestFrozenMajorityNeedsNoBaselineInAHeartbeat",
		expectedFailure: clockStillRefuses,
	},
	{
		name: "every estimate replaces the baseline",
		edits: []edit{
			{"protocol/clock/baseline.go", "!hull.Overlaps(expected) {", "!hull.Overlaps(expected) {\nt.baseline = baseline{true, hull, now}"},
		},
		scenario:        "TestSmallStepsOfAllWitnessesDoNotAccumulate",
		expectedFailure: `expected that it cannot decide`,
	},
	{
		name:            "no inherited baseline",
		edits:           []edit{{"protocol/clock/baseline.go", "t.baseline = origin.baseline", ""}},
		scenario:        "TestNoRestartAdmitsALargeStepOfAllWitnesses",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "no wait for a baseline",
		edits:           []edit{{"protocol/clock/estimate.go", "case t.isAwaitingBaseline(now):", "case false:"}},
		scenario:        "TestNoRestartAdmitsALargeStepOfAllWitnesses",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "no saved baseline",
		edits:           []edit{{"protocol/node.go", "n.startBaselineSave()", ""}},
		scenario:        "TestNoRestartAdmitsALargeStepOfAllWitnesses",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "a saved baseline follows the counter alone",
		edits:           []edit{{"protocol/clock/baseline.go", "now.MinElapsedSince(savedAt)", "now.Counter - savedAt.Counter"}},
		scenario:        "TestWrongCounterDuringARestartMovesNoBaseline",
		expectedFailure: clockStillRefuses,
	},
	{
		name:            "an inherited baseline keeps its negative width",
		edits:           []edit{{"protocol/clock/baseline.go", "expected.GetWidth() < 0", "false"}},
		scenario:        "TestEstimateRepairsAnInheritedBaselineOfNegativeWidth",
		testPackage:     "protocol/clock",
		expectedFailure: `expected the estimate`,
	},
	{
		name:            "a single baseline is inherited",
		edits:           []edit{{"protocol/clock/baseline.go", "t.countRemoteBaselines() < quorumSize", "false"}},
		scenario:        "TestFrozenBaselinesBindNoRebootedMachine",
		expectedFailure: clockStillRefuses,
	},
	{
		name:            "a reboot forgets a refused step",
		edits:           []edit{{"protocol/clock/baseline.go", "!t.wasRefusingStep && ", ""}},
		scenario:        "TestNoRestartAdmitsALargeStepOfAllWitnesses",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "an accepted time admits any witness",
		edits:           []edit{{"protocol/clock/baseline.go", " && interval.Overlaps(evidence.GetAcceptedInterval(t.acceptedTime))", ""}},
		scenario:        "TestOnlyAnAcceptedTimeEndsALongFreezeOfAllMachines",
		expectedFailure: `expected that it cannot decide`,
	},
}
