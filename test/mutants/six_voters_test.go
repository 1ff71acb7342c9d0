//go:build integration

package mutants

const (
	resizePath    = "protocol/consensus/resize.go"
	voterSetsPath = "protocol/recovery/voter_sets.go"
)

var sixVoterMutants = []mutant{
	{
		name:            "reduction removes a single voter",
		edits:           []edit{{resizePath, "len(silent) != model.MaxFaultyVoterCount", "len(silent) == 0"}},
		scenario:        "TestOneSilentVoterStaysAMember",
		expectedFailure: `need sync leases|expected 6 voters`,
	},
	{
		name:            "reduction relies on the leader's links",
		edits:           []edit{{resizePath, "return (hearsNode || member.Node == node) &&", "return hearsNode && false &&"}},
		scenario:        "TestVotersThatOnlyTheLeaderMissesStayMembers",
		expectedFailure: `expected no change`,
	},
	{
		name:            "reduction is proposed while disks hang",
		edits:           []edit{{resizePath, "l.reductionIndex = l.getLastIndex()", "l.reductionIndex = 1"}},
		scenario:        "TestTwoHungDisksStopNoWriteOfSixVoters",
		expectedFailure: `a write through the healthy`,
	},
	{
		name: "expansion waits for both voters",
		edits: []edit{{
			resizePath, "if slices.ContainsFunc(additions, l.canJoin)", "if l.canJoin(additions[0]) && l.canJoin(additions[len(additions)-1])",
		}},
		scenario:        "TestOneReturningVoterReplacesALostMember",
		expectedFailure: `c1 is not ready`,
	},
	{
		name:            "hung disks cause no reduction",
		edits:           []edit{{resizePath, "cluster.Peers.GetPeer(member.Node).IsApplyStalled(cluster.Now)", "false"}},
		scenario:        "TestHungDisksCauseAReduction",
		expectedFailure: `expected 4 voters`,
	},
	{
		name:            "expansion relies on the leader's links",
		edits:           []edit{{resizePath, " && l.keepsMembersServing(additions)", ""}},
		scenario:        "TestFencedStandbyJoinsNoExpansion",
		expectedFailure: `is still a standby`,
	},
	{
		name:            "expansion ignores the standby's unapplied entries",
		edits:           []edit{{resizePath, "GetPeer(addition.Node).AppliedIndex >= l.swapIndex", "GetPeer(addition.Node) != nil"}},
		scenario:        "TestExpansionWaitsUntilTheStandbyHasAppliedItsBacklog",
		expectedFailure: `a revoke took`,
	},
	{
		name: "returning voter grants no lease during an expansion",
		edits: []edit{{
			"protocol/membership/membership.go", "member != nil && member.Role",
			"member != nil && member.Role != wire.Member_PROMOTING && member.Role",
		}},
		scenario:        "TestOneReturningVoterReplacesALostMember",
		expectedFailure: `is not ready`,
	},
	{
		name:            "cold start counts the disks of standbys",
		edits:           []edit{{voterSetsPath, "if len(sets) == 0 {", "if len(sets) >= 0 {"}},
		scenario:        "TestColdStartCountsVerifiedDisksAmongTheMembers",
		expectedFailure: `expected a wait for an operator`,
	},
	{
		name: "cold start counts by the membership of every log",
		edits: []edit{
			{voterSetsPath, "latest, sets = position, nil", "latest = position"}, {voterSetsPath, "position == latest", "true"},
		},
		scenario:        "TestColdStartCountsVerifiedDisksAmongTheMembers",
		expectedFailure: `is not ready`,
	},
	{
		name:            "cold start trusts a reduction that an earlier cold start has ended",
		edits:           []edit{{voterSetsPath, "return foundingTerm > lastTerm", "return false"}},
		scenario:        "TestColdStartCountsAmongAllVotersAfterAnUnseenFounding",
		expectedFailure: `expected a wait for an operator`,
	},
	{
		name:            "frozen voter retires although it cannot rejoin",
		edits:           []edit{{"protocol/retirement.go", "if d.canReplaceRaftID(m) {", "if true {"}},
		scenario:        "TestLongFreezeOfANeededVoterEndsWithAConfirmationOrTheMissingVoters",
		expectedFailure: `not waiting for the confirmation`,
	},
	{
		name:            "frozen voter retires only if four links exceed the gap",
		edits:           []edit{{"protocol/continuity/comparison.go", "minNearGap = MaxGap - maxAnchorError", "minNearGap = MaxGap"}},
		scenario:        "TestFreezeOfAboutMaxGapDelaysNoRejoin",
		expectedFailure: `c2 recovered \S+ after the thaw`,
	},
	{
		name:            "promotion starts before the new voter is trusted",
		edits:           []edit{{resizePath, "&& !l.advancePromotion(additions[0])", "&& false"}},
		scenario:        "TestSiteLossDuringAPromotionStopsNoService",
		expectedFailure: `a write through the healthy`,
	},
	{
		name:            "sync leases outlast a promotion",
		edits:           []edit{{"protocol/synclease/guard.go", "g.Guard = newObserver(g.config, current)", ""}},
		scenario:        "TestPromotionInterruptsNoCallAndEndsSyncLeases",
		expectedFailure: `still uses sync leases|expected ALLOWED`,
	},
	{
		name:            "check replica refuses during its promotion",
		edits:           []edit{{"protocol/raft_member.go", "m.IsOutsideFiveVoters &&", "false &&"}},
		scenario:        "TestPromotionInterruptsNoCallAndEndsSyncLeases",
		expectedFailure: `RECOVERING`,
	},
	{
		name:            "standby that missed its expansion waits for a leader",
		edits:           []edit{{"protocol/transfer.go", "|| m.Quorum.GetFaultModel()", "|| false && m.Quorum.GetFaultModel()"}},
		scenario:        "TestStandbyWithTheLongestLogLearnsOfItsExpansion",
		expectedFailure: `a write through the healthy`,
	},
	{
		name:            "reply counts in an earlier membership",
		edits:           []edit{{"protocol/exchange/rounds.go", "BarrierIndex, e.applied.Membership.Index)", "BarrierIndex, 0)"}},
		scenario:        "TestRepliesOfSixVotersRequireTheirMembership",
		expectedFailure: `below its membership's index`,
	},
	{
		name:            "the leader restores no trust",
		edits:           []edit{{"protocol/leases.go", "if request.IgnoresVoter", "if false"}},
		scenario:        "TestRebootsBesideABrokenSiteLinkStopNoVoter",
		expectedFailure: `is not ready`,
	},
	{
		name:            "an ignored voter helps to restore its own trust",
		edits:           []edit{{"protocol/recovery/leader_coverage.go", "!isIgnored(member.Node)", "true"}},
		scenario:        "TestLeaderCoverageNeedsALaterEntryAtAMajorityWithoutTheIgnoredVoter",
		testPackage:     "protocol/recovery",
		expectedFailure: `the covered round is`,
	},
	{
		name:            "leader cost ignores the standbys",
		edits:           []edit{{"protocol/election/cost.go", "unlinkedStandbyCost = 4", "unlinkedStandbyCost = 0"}},
		scenario:        "TestStandbysWithoutALinkToTheLeaderReturn",
		expectedFailure: `is not ready`,
	},
}
