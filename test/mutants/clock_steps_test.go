//go:build integration

package mutants

const (
	wrongTimeAdmitted = `the floor .*ahead of true time|` + intervalMissesTime
	clockStillRefuses = `is not ready: CLOCK_`
	stepNotRefused    = `expected that it cannot decide`

	acceptanceFile     = "protocol/clock/acceptance.go"
	baselineFile       = "protocol/clock/baseline.go"
	stepFile           = "protocol/clock/step.go"
	freezeDetectorFile = "protocol/clock/freeze_detector.go"
	timeBoundsFile     = "protocol/clock/time_bounds.go"
	voterBaselinesFile = "protocol/clock/voter_baselines.go"
)

var clockStepMutants = []mutant{
	{
		name:            "no step tolerance",
		edits:           []edit{{stepFile, "5 * time.Second, 2 * time.Second", "0 * time.Second, 0 * time.Second"}},
		scenario:        "TestServiceReturnsAfterASmallStepOfAllWitnesses",
		expectedFailure: clockStillRefuses,
	},
	{
		name:            "a frozen replica keeps its baseline",
		edits:           []edit{{stepFile, "t.followVoters(interval, now)", ""}},
		scenario:        "TestFrozenMajorityNeedsNoBaselineInAHeartbeat",
		expectedFailure: clockStillRefuses,
	},
	{
		name: "every estimate replaces the baseline",
		edits: []edit{
			{baselineFile, "case estimate.hasStep:", "case estimate.hasStep:\nt.baseline = newBaseline(witnessed, now)"},
			// The retained size of the steps back enforces the limit too.
			{backwardStepFile, "s.isCommon && s.size > maxBackwardStep", "false"},
		},
		scenario:        "TestSmallStepsOfAllWitnessesDoNotAccumulate",
		expectedFailure: `expected that it cannot decide`,
	},
	{
		name:            "no inherited baseline",
		edits:           []edit{{voterBaselinesFile, "if t.baseline.isSet && !t.local.isProvisional {", "if true {"}},
		scenario:        "TestNoRestartAdmitsALargeStepOfAllWitnesses",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name: "no wait for a baseline",
		edits: []edit{
			{voterBaselinesFile, "return !voter.hasReplied", "return false"},
			{voterBaselinesFile, "return !voter.lacksBaseline && !voter.isProvisional", "return false"},
		},
		scenario:        "TestNoRestartAdmitsALargeStepOfAllWitnesses",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "no saved baseline",
		edits:           []edit{{"protocol/baseline.go", "k.startBaselineSave(boot)", ""}},
		scenario:        "TestNoRestartAdmitsALargeStepOfAllWitnesses",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name: "a saved baseline follows the counter alone",
		edits: []edit{{
			baselineFile, "now.MinElapsedSince(b.reading)-b.reading.MaxElapsedSince(now)", "subtractDrift(now.Counter-b.reading.Counter)",
		}},
		scenario:        "TestWrongCounterDuringARestartMovesNoBaseline",
		expectedFailure: clockStillRefuses,
	},
	{
		name:            "an inherited baseline keeps its negative width",
		edits:           []edit{{baselineFile, "min(earliest, latest), Latest: max(earliest, latest)", "earliest, Latest: latest"}},
		scenario:        "TestEstimateRepairsAnInheritedBaselineOfNegativeWidth",
		testPackage:     "protocol/clock",
		expectedFailure: `expected the estimate`,
	},
	{
		name:            "a single baseline is inherited",
		edits:           []edit{{voterBaselinesFile, "case count >= quorumSize ||", "case count > 0 ||"}},
		scenario:        "TestFrozenBaselinesBindNoRebootedMachine",
		expectedFailure: clockStillRefuses,
	},
	{
		name:            "the baselines of two voters are final",
		edits:           []edit{{voterBaselinesFile, "t.local.isProvisional = true", ""}},
		scenario:        "TestFrozenBaselinesBindNoMachinesThatRebootInTurn",
		expectedFailure: clockStillRefuses,
	},
	{
		name:            "the witness confirms no provisional baseline",
		edits:           []edit{{voterBaselinesFile, "isWitnessed := local.isLive()", "isWitnessed := false"}},
		scenario:        "TestStepAfterARebootOutlastsTwoMoreReboots",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "a widened baseline ends a covered step",
		edits:           []edit{{"protocol/clock/covered_step.go", "return o.lower > 0 || o.upper < 0", "return false"}},
		scenario:        "TestStepsOfHostClocksEndNoCoveredStepWhileASiteIsDown",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "no provisional baseline",
		edits:           []edit{{voterBaselinesFile, "!t.hasDiscardedBaseline", "false"}},
		scenario:        "TestTwoRebootsForgetNoStepWhileVotersAreMissing",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "the drift bound ends a covered step",
		edits:           []edit{{baselineFile, "t.narrowByCoveredStep(estimate.quorumHull, now)", ""}},
		scenario:        "TestSmallStepStaysCoveredBeyondTheDriftBound",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "a stepped witness confirms another",
		edits:           []edit{{"protocol/clock/estimate.go", "if !remote.origin.hasStep {", "if true {"}},
		scenario:        "TestSteppedWitnessesConfirmNoDriftingWitness",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "a reboot forgets a refused step",
		edits:           []edit{{voterBaselinesFile, "(now) && (t.refusal.isActive || ", "(now) && ("}},
		scenario:        "TestNoRestartAdmitsALargeStepOfAllWitnesses",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "an accepted time admits any witness",
		edits:           []edit{{acceptanceFile, " && interval.Overlaps(accepted.getInterval(now))", ""}},
		scenario:        "TestOnlyAnAcceptedTimeEndsALongFreezeOfAllMachines",
		expectedFailure: `expected that it cannot decide`,
	},
	{
		name: "an accepted time never expires",
		edits: []edit{{
			acceptanceFile, "now.MaxElapsedSince(accepted.reading) < acceptanceLifetime && interval.Overlaps(accepted.getInterval(now))",
			"interval.Overlaps(accepted.interval)",
		}},
		scenario:        "TestAcceptedTimeAdmitsNoWitnessThatReachesItLater",
		expectedFailure: stepNotRefused,
	},
	{
		name:            "an accepted time counts from its apply",
		edits:           []edit{{"protocol/accepted_time.go", "probe.sentAt,", "m.node.environment.ReadClocks(),"}},
		scenario:        "TestAcceptedTimeThatIsAppliedLateAdmitsNothing",
		expectedFailure: stepNotRefused,
	},
	{
		name:            "an accepted time needs no confirmed disks",
		edits:           []edit{{acceptanceFile, "!t.HasUnconfirmedStep(now)", "true"}},
		scenario:        "TestAcceptedTimeResumesNoMemoryImages",
		expectedFailure: stepNotRefused,
	},
	{
		name: "one voter moves a baseline back",
		edits: []edit{{
			voterBaselinesFile, "offset := getOffset(other, expected); offset > 0", "offset := getOffset(other, expected); offset != 0",
		}},
		scenario:        "TestNoFaultOfTwoVotersDisablesTheStepLimits",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "the interval omits the baseline",
		edits:           []edit{{baselineFile, "if !t.baseline.isSet || local.Overlaps(expected)", "if true || local.Overlaps(expected)"}},
		scenario:        "TestSmallStepOfAllWitnessesKeepsTrueTimeInTheInterval",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "a voter's baseline corrects no evidence",
		edits:           []edit{{baselineFile, "v.origin.baseline; other.isSet", "v.origin.baseline; false"}},
		scenario:        "TestBaselineOfARunningVoterCorrectsTwoWrongWitnesses",
		expectedFailure: `does not contain true time`,
	},
	{
		name:            "the step of a dead witness never ends",
		edits:           []edit{{"protocol/baseline.go", "k.tracker.ExpireAnswer()", ""}},
		scenario:        "TestStepOfADeadWitnessStopsNoRevoke",
		expectedFailure: `write through b1`,
	},
	{
		name:            "ticks advance no baseline",
		edits:           []edit{{"protocol/baseline.go", "k.tracker.Tick(k.environment.ReadClocks())", ""}},
		scenario:        "TestFrozenVotersAndASlowCounterHideNoTime",
		expectedFailure: `is not ready|does not contain true time`,
	},
	{
		name:            "a step of the host clock is never undone",
		edits:           []edit{{"protocol/continuity/host_step.go", "t.lacksRefutingVoter():", "false:"}},
		scenario:        "TestHostClockThatStepsAndReturnsCostsNoTrustWhileASiteIsDown",
		expectedFailure: `NO_QUORUM`,
	},
	{
		name:            "an expiry is final by the replica's clock",
		edits:           []edit{{proofFile, "MaxFinalExpiry: v.MaxFinalExpiry", "MaxFinalExpiry: model.MaxTime"}},
		scenario:        "TestDelayedRenewalFollowsNoDenial",
		expectedFailure: `no path to a matching grant gives the reason`,
	},
	{
		name:            "an expiry is final by the sublease's interval",
		edits:           []edit{{"protocol/mirror/mirror.go", "model.Time(sublease.MaxFinalExpiryUnixNanos), ", ""}},
		scenario:        "TestDelayedRenewalFollowsNoDenial",
		expectedFailure: `no path to a matching grant gives the reason`,
	},
	{
		name:            "a delayed round is not repeated",
		edits:           []edit{{attemptFile, "case v.awaitsNarrowerInterval(check, proof.Interval):", "case false:"}},
		scenario:        "TestNetworkStallMakesNoQuorumCheckUncertainEarly",
		expectedFailure: `a check was uncertain`,
	},
	{
		name:            "every successor needs a clock",
		edits:           []edit{{"protocol/election/handover.go", "leader.Candidates, false)", "leader.Candidates, true)"}},
		scenario:        "TestLeaderWithAHungDiskHandsOverDuringAClockOutage",
		expectedFailure: `expected a voter whose disk works`,
	},
	{
		name:            "the wait for a lost baseline times out",
		edits:           []edit{{voterBaselinesFile, "return !voter.lacksBaseline && !voter.isProvisional", "return false"}},
		scenario:        "TestThreeRebootsForgetNoStepWhileTheOtherVotersAreLate",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "the return of a host clock is a step ahead",
		edits:           []edit{{"protocol/continuity/host_step.go", "min(t.stepBack, ", "min(0, "}},
		scenario:        "TestEveryBriefHostClockStepCostsNoTrustWhileASiteIsDown",
		expectedFailure: `NO_QUORUM`,
	},
	{
		name:            "a restart counts a pending step of the host clock",
		edits:           []edit{{"protocol/continuity/saved.go", "t.hasInheritedHostStep = true", ""}},
		scenario:        "TestEveryBriefHostClockStepCostsNoTrustWhileASiteIsDown",
		expectedFailure: `NO_QUORUM`,
	},
	{
		name:            "a widened baseline ends a common step",
		edits:           []edit{{"protocol/clock/covered_step.go", "return o.isStep() &&", "return false &&"}},
		scenario:        "TestFaultyCountersEndNoCoveredStepWhileASiteIsDown",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "a restart forgets a common step",
		edits:           []edit{{"protocol/clock/saved_baseline.go", "int64(t.commonStep.upper)", "0"}},
		scenario:        "TestFaultyCountersEndNoCoveredStepWhileASiteIsDown",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "no witness refutes a freeze",
		edits:           []edit{{freezeDetectorFile, "t.isFreezeRefuted(now):", "false:"}},
		scenario:        "TestWitnessesRefuteAFreezeThatTwoFastVotersFeign",
		expectedFailure: `freeze_detected of c1 is true`,
	},
	{
		name:            "time bounds begin at the second-highest baseline",
		edits:           []edit{{timeBoundsFile, "Earliest: quorum.Earliest", "Earliest: max(quorum.Earliest, independent.lowerBounds[1])"}},
		scenario:        "TestTimeBoundsStayConfirmedWithTwoFaultyVoters",
		expectedFailure: `misses true time`,
	},
	{
		name:            "time bounds end with the local baseline",
		edits:           []edit{{timeBoundsFile, "Latest: hull.Latest}", "Latest: t.baseline.getInterval(now).Latest}"}},
		scenario:        "TestTimeBoundsStayConfirmedWithTwoFaultyVoters",
		expectedFailure: `misses true time`,
	},
	{
		name:            "a provisional baseline confirms time bounds",
		edits:           []edit{{timeBoundsFile, " && !origin.isProvisional", ""}},
		scenario:        "TestTimeBoundsHoldAfterRebootsAndFreezes",
		expectedFailure: `misses true time`,
	},
	{
		name:            "two baselines confirm time bounds",
		edits:           []edit{{timeBoundsFile, "{Interval: hull}", "{Interval: hull, IsConfirmed: true}"}},
		scenario:        "TestTimeBoundsHoldAfterRebootsAndFreezes",
		expectedFailure: `misses true time`,
	},
	{
		name:            "the drift bound ends the refusal of a step",
		edits:           []edit{{stepFile, "case !r.isActive,", "case true,"}},
		scenario:        "TestRefusalOfAStepLastsUntilItIsUndone",
		testPackage:     "protocol/clock",
		expectedFailure: `expected`,
	},
	{
		name:            "a lead of run times is a freeze",
		edits:           []edit{{freezeDetectorFile, "detector.state == behindVoter && hasMissedRunTime &&", "hasMissedRunTime || false &&"}},
		scenario:        "TestLeadOfRunTimesAloneIsNoFreeze",
		expectedFailure: `freeze_detected of c1 is true`,
	},
	{
		name:            "a detected freeze is not saved",
		edits:           []edit{{"protocol/baseline.go", "saved.FreezeDetected = k.hasFrozen", ""}},
		scenario:        "TestDetectedFreezeOutlastsARestartAndAReboot",
		expectedFailure: `freeze_detected|wrong allow`,
	},
	{
		name:            "a reboot forgets a covered step",
		edits:           []edit{{"protocol/clock/saved_baseline.go", "CoveringStep: t.isCoveringStep", "CoveringStep: false"}},
		scenario:        "TestRebootsForgetNoCoveredStep",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "an accepted time admits a step of 10 s",
		edits:           []edit{{"model/evidence/record.go", "500 * time.Millisecond", "10 * time.Second"}},
		scenario:        "TestCorrectAcceptedTimeEndsNoCoverOfAWrongStep",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "a rebooted voter adopts the first baseline",
		edits:           []edit{{voterBaselinesFile, "return !voter.hasReplied", "return false"}},
		scenario:        "TestRebootedVotersAdoptNoFrozenBaselineThatArrivesFirst",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "stepped witnesses confirm a retained upper bound",
		edits:           []edit{{"protocol/clock/upper_bound.go", " && !origin.hasStep", ""}},
		scenario:        "TestSteppedWitnessesConfirmNoRetainedUpperBound",
		expectedFailure: intervalMissesTime,
	},
	{
		name:            "a saved baseline ends with its witness",
		edits:           []edit{{"protocol/clock/saved_baseline.go", "saved.GetBootId() == boot.PreviousID", "false"}},
		scenario:        "TestRestartsDirectlyAfterThoseOfTheWitnessesForgetNoStep",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "a step of one witness is saved",
		edits:           []edit{{"protocol/clock/saved_baseline.go", "if t.hasIsolatedStep {", "if false {"}},
		scenario:        "TestStepOfOneWitnessBlocksNoVoterAfterAPowerLoss",
		expectedFailure: clockStillRefuses,
	},
	{
		name:            "an isolated step stays isolated",
		edits:           []edit{{"protocol/clock/saved_baseline.go", ">= maxFalsetickerCount {", ">= 5 {"}},
		scenario:        "TestStepOfOneWitnessHidesNoLaterStepOfAll",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "a step in a heartbeat ends no isolated step",
		edits:           []edit{{"protocol/links.go", "n.clocks.tracker.ObservePeerStep()", ""}},
		scenario:        "TestStepOfOneWitnessHidesNoLaterStepOfAll",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "a heartbeat replaces a discarded baseline",
		edits:           []edit{{voterBaselinesFile, "t.ExpireAnswer()", ""}},
		scenario:        "TestDiscardedBaselineIsNotReplacedByAFrozenOne",
		expectedFailure: clockStillRefuses + `|has the width`,
	},
}
