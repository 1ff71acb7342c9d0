//go:build integration

package mutants

const (
	syncConfirmationFile = "protocol/synclease/confirmation.go"
	syncHolderFile       = "protocol/synclease/holder.go"
	syncGrantorFile      = "protocol/synclease/grantor.go"
	syncTableFile        = "protocol/synclease/table.go"
	syncResponsesFile    = "protocol/synclease/responses.go"
	endorsedRaftFile     = "protocol/consensus/endorsed.go"
	syncLeasePackage     = "protocol/synclease"
)

var syncLeaseMutants = []mutant{
	{
		name: "any three replies confirm a round",
		edits: []edit{
			{"protocol/lease/tally.go", "GetEndorsedValue(t.rounds, t.endorsements)", "GetMajorityValue(t.rounds)"},
		},
		scenario:        "TestYoungImageRevivesNoGrant/c1_.b1_b2.*",
		expectedFailure: `P2`,
	},
	{
		name: "any three voters release a write",
		edits: []edit{
			{"protocol/lease/release.go", "GetEndorsedValue(r.clearedIndexes, r.endorsements)", "GetMajorityValue(r.clearedIndexes)"},
		},
		scenario:        "TestTripleReleasesNoWriteBeforeItsPin",
		expectedFailure: `released a revoke`,
	},
	{
		name:            "any three acknowledgements commit",
		edits:           []edit{{syncResponsesFile, "GetEndorsedValue(a.Indexes, a.Endorsements)", "GetMajorityValue(a.Indexes)"}},
		scenario:        "TestImageWithinASyncLeaseForksNoLog",
		expectedFailure: `applied another history`,
	},
	{
		name: "any three voters commit early",
		edits: []edit{
			{"protocol/earlycommit/earlycommit.go", "GetEndorsedValue(log.SyncedIndexes, log.Endorsements)", "GetMajorityValue(log.SyncedIndexes)"},
		},
		scenario:        "TestImageWithinASyncLeaseForksNoLog",
		expectedFailure: `applied another history`,
	},
	{
		name:            "any three votes elect",
		edits:           []edit{{syncResponsesFile, "GetEndorsedValue(v.granted, v.endorsements)", "GetMajorityValue(v.granted)"}},
		scenario:        "TestTripleElectsNoLeaderBeforeItsPin",
		expectedFailure: `leads, although`,
	},
	{
		name:            "sync lease never expires",
		edits:           []edit{{syncHolderFile, "now-p.requestedAt[index] > HeldDuration", "false"}},
		scenario:        "TestYoungImageRevivesNoGrant/c1_.b1_b2.*",
		expectedFailure: `P2`,
	},
	{
		name:            "sync lease is not honored",
		edits:           []edit{{syncTableFile, "honoredDuration = HeldDuration + 10*time.Millisecond", "honoredDuration = 0"}},
		scenario:        "TestTripleElectsNoLeaderBeforeItsPin",
		expectedFailure: `leads, although`,
	},
	{
		name:            "one grantor restores a sync lease",
		edits:           []edit{{syncHolderFile, "t.others&^(1<<voterIndex))", "t.others)"}},
		scenario:        "TestYoungImageRevivesNoGrant/c1_.b1_b2.*",
		expectedFailure: `P2`,
	},
	{
		name:            "leader without a quorum gets followers",
		edits:           []edit{{"protocol/synclease/liveness.go", "return followers.getCount() > 3 ||", "return true ||"}},
		scenario:        "TestYoungImageOfALeaderGetsNoFollower",
		expectedFailure: `accepted entries`,
	},
	{
		name:            "restart loses the pin",
		edits:           []edit{{"protocol/link_table.go", "options.Links.GetSyncLeases()", "nil"}},
		scenario:        "TestPinnedTripleOutlastsAnInterruption/kill",
		expectedFailure: `NO_QUORUM`,
	},
	{
		name:            "sync states are not relayed",
		edits:           []edit{{syncTableFile, "states = append(states, t.peers[index].state)", "_ = index"}},
		scenario:        "TestRelayedStatesRestoreSyncLeases",
		expectedFailure: `a write through the healthy`,
	},
	{
		name:            "confirmation restores no sync lease",
		edits:           []edit{{"protocol/recover.go", "m.syncLeases.ConfirmContinuity(d.node.getCluster(), sentRound)", ""}},
		scenario:        "TestRivalOfAPinnedTripleWaitsForAConfirmation",
		expectedFailure: `NO_QUORUM`,
	},
	{
		name:            "confirmation abandons no triple",
		edits:           []edit{{syncConfirmationFile, "blocked := t.abandoned", "var blocked Triples"}},
		scenario:        "TestImageAroundAConfirmationRevivesNoGrant",
		expectedFailure: `P2`,
	},
	{
		name:            "rival of an abandoned triple serves at once",
		edits:           []edit{{syncConfirmationFile, "6 * time.Second", "0"}},
		scenario:        "TestImageAroundAConfirmationRevivesNoGrant",
		expectedFailure: `P2`,
	},
	{
		name:            "every tail counts as cleared",
		edits:           []edit{{"protocol/log_summary.go", "d.inheritedIndex <= d.node.summary.Index", "false"}},
		scenario:        "TestUnclearedEntriesOfAnImageYieldInAColdStart",
		expectedFailure: `contradict each other`,
	},
	{
		name:            "tail counts as uncleared after a restart",
		edits:           []edit{{"protocol/log_summary.go", "d.inheritedIndex <= d.node.summary.Index", "true"}},
		scenario:        "TestUnclearedEntriesOfAnImageYieldInAColdStart",
		expectedFailure: `expected REVOKED`,
	},
	{
		name:            "restoration ignores the barrier",
		edits:           []edit{{syncHolderFile, "local.Applied.hasReached(p.barriers[index])", "true"}},
		testPackage:     syncLeasePackage,
		scenario:        "TestRestorationWaitsForTheBarrier",
		expectedFailure: `can read: true`,
	},
	{
		name:            "learner restores a sync lease",
		edits:           []edit{{syncHolderFile, "!local.canVote(p.state.GetRaftId())", "false"}},
		testPackage:     syncLeasePackage,
		scenario:        "TestRestorationCountsNoVoterBeforeItsSwap",
		expectedFailure: `can read: true`,
	},
	{
		name:            "pin permits a release at once",
		edits:           []edit{{syncGrantorFile, "local.LeaseClock >= t.releasableAt[index]", "true"}},
		testPackage:     syncLeasePackage,
		scenario:        "TestReleaseWaitsForTheReadLeasesOfAnImage",
		expectedFailure: `write: true; expected`,
	},
	{
		name:            "pin counts an earlier statement",
		edits:           []edit{{syncGrantorFile, " || p.answeredRound < t.expiredRounds[index]", ""}},
		testPackage:     syncLeasePackage,
		scenario:        "TestPinNeedsStatementsAfterTheOwnExpiry",
		expectedFailure: `without a pin`,
	},
	{
		name:            "triple is pinned after an interruption",
		edits:           []edit{{syncGrantorFile, " && t.selectLeasedTriples()&triple != 0", ""}},
		testPackage:     syncLeasePackage,
		scenario:        "TestInterruptionBeforeThePinPreventsIt",
		expectedFailure: `can read: true`,
	},
	{
		name:            "two pins have one ID",
		edits:           []edit{{syncGrantorFile, "t.expiryID++", ""}},
		testPackage:     syncLeasePackage,
		scenario:        "TestEachPinHasItsOwnID",
		expectedFailure: `two pins form a quorum`,
	},
	{
		name:            "returned sync lease is still used",
		edits:           []edit{{syncHolderFile, "t.peers[voterIndex].held &^= returned", "_ = voterIndex"}},
		testPackage:     syncLeasePackage,
		scenario:        "TestReturnedLeasesShortenTheWaitAndStayReturned",
		expectedFailure: `against a pinned triple`,
	},
	{
		name:            "relay omits the preceding hash",
		edits:           []edit{{"protocol/relay.go", "PrecedingHash: precedingHash, ", ""}},
		scenario:        "TestSecondVersionOfAnEntryIsNeverApplied/relayed_append",
		expectedFailure: `applied another history`,
	},
	{
		name:            "unsaved entries are not compared",
		edits:           []edit{{"protocol/consensus/raft.go", "r.log.addEntries(ready.Entries)", ""}},
		scenario:        "TestSecondVersionOfAnEntryIsNeverApplied/unsaved_entries",
		expectedFailure: `applied another history`,
	},
	{
		name:            "successor needs every link of the leader",
		edits:           []edit{{"protocol/synclease/liveness.go", " && active.IsTriple()", " && false"}},
		scenario:        "TestLeaderHandsOverToAVoterWithFourOtherLinks",
		expectedFailure: `a write through the healthy \w+ failed`,
	},
	{
		name:            "first campaign pins beside a voter with four links",
		edits:           []edit{{"protocol/consensus/endorsed.go", "r.leaderlessTermCount <= 1", "false"}},
		scenario:        "TestFirstCampaignPinsNoTripleBesideAVoterWithFourLinks",
		expectedFailure: `has pinned its triple`,
	},
	{
		name:            "slow leader waits for a handover",
		edits:           []edit{{"protocol/synclease/liveness.go", "responsive|t.self", "responsive"}},
		testPackage:     "protocol/synclease",
		scenario:        "TestSlowLeaderAwaitsNoVoterWithTheSameLinks",
		expectedFailure: `possible = `,
	},
	{
		name:            "resumable machine uses its read lease",
		edits:           []edit{{"protocol/view.go", " && !c.mayResume()", ""}},
		scenario:        "TestImageWithinItsReadLeaseAllowsNoRevokedGrant",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "barrier omits the holder's report",
		edits:           []edit{{"protocol/lease/grantor.go", "max(lease.barrierIndex, lease.reportedIndex)", "lease.barrierIndex"}},
		testPackage:     "protocol/lease",
		scenario:        "TestBarrierCoversAReportThatTheHolderHasForgotten",
		expectedFailure: `barrier = 10`,
	},
	{
		name:            "stream without a caller's clock has an anchor",
		edits:           []edit{{"protocol/clock/caller.go", "if stamp == 0 {", "if false {"}},
		testPackage:     "protocol/clock",
		scenario:        "TestStreamWithoutCallerNanosIsNotMeasuredWhileTheHostClockIsFrozen",
		expectedFailure: `IsMeasured = true`,
	},
	{
		name:            "hash of an acknowledgement is not compared",
		edits:           []edit{{"protocol/consensus/conflict.go", "hash != ownHash", "false"}},
		scenario:        "TestLateAcknowledgementCommitsNoEntryOfAnImage",
		expectedFailure: `applied another history`,
	},
	{
		name:            "a voter that has not applied its swap is in no triple",
		edits:           []edit{{"protocol/synclease/liveness.go", " && !local.canVote(state.GetRaftId())", ""}},
		scenario:        "TestVoterThatHasNotAppliedItsSwapBlocksNoColdStart",
		expectedFailure: `to elect a leader`,
	},
	{
		name:            "a voter with a faulty timebase may clear as late as a healthy one",
		edits:           []edit{{"protocol/synclease/monitor.go", "if progress.HasFaultyTimebase {", "if false {"}},
		scenario:        "TestSlowClockBesideALostVoterStallsWritesBriefly",
		expectedFailure: `the write took`,
	},
	{
		name:            "a candidate yields to a shorter log",
		edits:           []edit{{"protocol/consensus/endorsed.go", "lastIndex < r.lastIndex", "lastIndex < 0"}},
		scenario:        "TestCandidateYieldsToNoVoterThatCannotWin",
		expectedFailure: `terms, expected 1`,
	},
	{
		name:            "a leader hands over before distant reports can arrive",
		edits:           []edit{{"protocol/synclease/monitor.go", ">= handoverRoundCount+extraRoundCount", ">= handoverRoundCount"}},
		scenario:        "TestLeaderTakesNoOutdatedReportOfADistantVoterForALink",
		expectedFailure: `handed over without a gain`,
	},
}
