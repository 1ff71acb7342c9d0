//go:build integration

package mutants

const (
	estimateFile     = "protocol/clock/estimate.go"
	coveredStepFile  = "protocol/clock/covered_step.go"
	backwardStepFile = "protocol/clock/backward_step.go"
	shortFreezeFile  = "protocol/clock/short_freeze.go"
	splitStepFile    = "protocol/clock/split_step.go"

	tooFewVotersServe = `voters serve after`
)

// manyClockFaultMutants remove the rules for freezes and steps of three or more voters.
var manyClockFaultMutants = []mutant{
	{
		name:            "a round proves the time without a probe",
		edits:           []edit{{estimateFile, "min(e.round, e.localRound)", "e.round"}},
		scenario:        "TestRoundAfterAnyNumberOfFreezesProvesTrueTime",
		testPackage:     "protocol/clock",
		expectedFailure: `does not contain true time`,
	},
	{
		name:            "a leader waits for a silent witness",
		edits:           []edit{{"protocol/write_evidence.go", "n.tick-n.clocks.polledAt >= witnessSilenceTimeout", "false"}},
		scenario:        "TestDeadWitnessOfTheLeaderStallsWritesForAtMostASecond",
		expectedFailure: `the write took`,
	},
	{
		name:            "a round overrules a confirmer that is ahead",
		edits:           []edit{{"protocol/confirmation/reply.go", "r.Interval.Earliest > interval.Latest", "false"}},
		scenario:        "TestRoundOverrulesNoConfirmerThatIsAhead",
		expectedFailure: `does not contain true time`,
	},
	{
		name:            "an offset from both times is kept",
		edits:           []edit{{coveredStepFile, "isContinued && remeasured.isStep()", "false && remeasured.isStep()"}},
		scenario:        "TestEveryStepOfThreeOrMoreWitnessesStaysCovered",
		testPackage:     "protocol/clock",
		expectedFailure: `does not contain true time|evidence.ValidateRecord`,
	},
	{
		name:            "the unstepped witnesses use up the uncertainty",
		edits:           []edit{{baselineFile, "maxCoveredWidth)-e.quorumHull.GetWidth()", "maxCoveredWidth)-e.witnessed.GetWidth()"}},
		scenario:        "TestEveryStepOfThreeOrMoreWitnessesStaysCovered",
		testPackage:     "protocol/clock",
		expectedFailure: tooFewVotersServe,
	},
	{
		name:            "a step of three of six witnesses is refused",
		edits:           []edit{{splitStepFile, "refusal.err != errDisagreement", "true"}},
		scenario:        "TestEveryStepOfThreeOrMoreWitnessesStaysCovered",
		testPackage:     "protocol/clock",
		expectedFailure: tooFewVotersServe,
	},
	{
		name:            "a covered step trusts diverging timebases",
		edits:           []edit{{coveredStepFile, "margin := s.timebaseError.Abs()", "margin := time.Duration(0)"}},
		scenario:        "TestWitnessThatDriftsWithItsCounterMovesNoCoveredBaseline",
		expectedFailure: wrongTimeAdmitted,
	},
	{
		name:            "three frozen voters lower a narrow baseline",
		edits:           []edit{{voterBaselinesFile, "interval.GetWidth()-t.narrowedWidth <= offsetMargin", "false"}},
		scenario:        "TestFreezesInTurnDoNotAccumulate",
		testPackage:     "protocol/clock",
		expectedFailure: `wide, expected at most`,
	},
	{
		name:            "ticks are never slewed",
		edits:           []edit{{baselineFile, "TickInterval * 9 / 10", "TickInterval"}},
		scenario:        "TestSlewedTicksKeepTrueTimeInTheBaseline",
		testPackage:     "protocol/clock",
		expectedFailure: `ahead of true time`,
	},
	{
		name:            "a restart forgets the suspected baseline",
		edits:           []edit{{"protocol/clock/saved_baseline.go", "suspected != nil", "false"}},
		scenario:        "TestWitnessesRefuteAFeignedFreezeAfterARestart",
		expectedFailure: `freeze_detected of c1 is true`,
	},
	{
		name:            "the size of a step back is not retained",
		edits:           []edit{{backwardStepFile, "!s.isCommon || size == 0", "true || size == 0"}},
		scenario:        "TestFreezesInTurnEndNoCoverOfABackwardStep",
		testPackage:     "protocol/clock",
		expectedFailure: `does not contain true time`,
	},
	{
		name:            "no voter refutes a correction",
		edits:           []edit{{backwardStepFile, "s.undoRefutedCorrection(local, voters, now)", ""}},
		scenario:        "TestFreezesInTurnEndNoCoverOfABackwardStep",
		testPackage:     "protocol/clock",
		expectedFailure: `does not contain true time`,
	},
	{
		name:            "no baseline moves away from a stepped witness",
		edits:           []edit{{backwardStepFile, "ahead.addInterval(other)", ""}},
		scenario:        "TestFreezeAcrossABackwardStepIsRepaired",
		testPackage:     "protocol/clock",
		expectedFailure: `GetInterval fails|does not contain true time`,
	},
	{
		name:            "replies from before an acceptance restore a step back",
		edits:           []edit{{acceptanceFile, "return a.isSet &&", "return false &&"}},
		scenario:        "TestAcceptanceEndsTheCoverOfABackwardStep",
		testPackage:     "protocol/clock",
		expectedFailure: `still covers a step`,
	},
	{
		name:            "a late witness ignores the steps of the other voters",
		edits:           []edit{{backwardStepFile, "size > max(s.size, width)", "false && size > max(s.size, width)"}},
		scenario:        "TestLateWitnessFollowsABackwardStepAfterFreezes",
		testPackage:     "protocol/clock",
		expectedFailure: `does not contain true time`,
	},
	{
		name:            "a further jump back does not add to the step",
		edits:           []edit{{backwardStepFile, "s.size += jump - undoneLead", ""}},
		scenario:        "TestBackwardStepsSumAcrossFreezes",
		testPackage:     "protocol/clock",
		expectedFailure: `does not contain true time`,
	},
	{
		name:            "a refutation restores the size of an earlier step",
		edits:           []edit{{backwardStepFile, "min(s.previousSize, size)", "s.previousSize"}},
		scenario:        "TestCorrectedStepDoesNotReturnWithTheNextOne",
		testPackage:     "protocol/clock",
		expectedFailure: `still covers a step`,
	},
	{
		name:            "a returning voter follows baselines whose correction is pending",
		edits:           []edit{{voterBaselinesFile, "(hasPendingCorrection) > 0", "(hasPendingCorrection) < 0"}},
		scenario:        "TestReturningVoterEndsNoCoverOfABackwardStep",
		testPackage:     "protocol/clock",
		expectedFailure: `does not contain true time`,
	},
	{
		name:            "an isolated voter forgets a step back",
		edits:           []edit{{backwardStepFile, "isRecent(now) }) < narrowingVoterCount", "isRecent(now) }) < 0"}},
		scenario:        "TestIsolatedVoterLearnsOfAStepBackThatItsFreezeHasHidden",
		testPackage:     "protocol/clock",
		expectedFailure: `does not contain true time|GetInterval fails`,
	},
	{
		name:            "a wide baseline stops the other voters during a step back",
		edits:           []edit{{estimateFile, "result.coverInterval(result.hull, t.config.MaxUncertainty)", ""}},
		scenario:        "TestWideBaselineStopsNoVoterDuringABackwardStep",
		testPackage:     "protocol/clock",
		expectedFailure: `GetInterval fails`,
	},
	{
		name:            "a short freeze is not repaired",
		edits:           []edit{{shortFreezeFile, "b.latest > expected.Latest", "false"}},
		scenario:        "TestVotersOfOneSiteRepairShortFreezes",
		testPackage:     "protocol/clock",
		expectedFailure: `wide, expected at most`,
	},
	{
		name:            "the shared bound follows the faster timebase",
		edits:           []edit{{shortFreezeFile, "min(now.getElapsed", "max(now.getElapsed"}},
		scenario:        "TestSharedBoundFollowsNoSmallSteps",
		testPackage:     "protocol/clock",
		expectedFailure: `ahead of true time`,
	},
	{
		name:            "a reply without a probe proves its round",
		edits:           []edit{{"protocol/probed_replies.go", "reply.EvidenceRound == nil", "true"}},
		scenario:        "TestOldEvidenceOfTwoFrozenVotersConfirmsNoWrongWitnessOfAThird",
		expectedFailure: `does not contain true time`,
	},
	{
		name:            "a correction needs no confirmation",
		edits:           []edit{{backwardStepFile, "voters.countVoters(mayRefute) > 0", "voters.countVoters(mayRefute) < 0"}},
		scenario:        "TestJointFreezeEndsNoCoverOfABackwardStep",
		testPackage:     "protocol/clock",
		expectedFailure: `does not contain true time`,
	},
	{
		name:            "a correction forgets that the baseline lags",
		edits:           []edit{{backwardStepFile, "local.Earliest.Add(s.size-jump) > expected.Latest", "false"}},
		scenario:        "TestLaggingBaselinesHideNoStepBack",
		testPackage:     "protocol/clock",
		expectedFailure: `does not contain true time`,
	},
	{
		name:            "two falsetickers raise the limit of the width",
		edits:           []edit{{baselineFile, "t.countSteppedVoters(local, now) < narrowingVoterCount", "false"}},
		scenario:        "TestTwoFalsetickersWidenNoIntervalBeyondTheLimit",
		testPackage:     "protocol/clock",
		expectedFailure: `wide, expected at most`,
	},
}
