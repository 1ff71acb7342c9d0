//go:build integration

package mutants

var omitWitnessTerm = edit{"protocol/recovery/offer.go", "max(local.Term, m.lossTerm)", "local.Term"}

// omitLogSummary removes the comparison of logs in recovery, which also finds the forks that progress messages miss.
var omitLogSummary = edit{"protocol/recover.go", "d.getLogSummary(),", "nil,"}

// omitHistoryComparison leaves only the terms to order the histories that data losses separate.
var omitHistoryComparison = edit{"protocol/recovery/offer.go", "c.histories = compareHistories(c.listOffers())", ""}

// omitHolderCount removes the second rule by which an uncommitted version of an entry yields in a cold start.
var omitHolderCount = edit{"protocol/recovery/conflict.go", " || c.excludesOtherVersions(conflicting, offer)", ""}

var consensusMutants = []mutant{
	{
		name:            "cold start ignores history IDs",
		edits:           []edit{omitHistoryComparison},
		scenario:        "TestAbandonedHistoryLosesAfterLossesWithoutAnyClock",
		expectedFailure: unexpectedAllowed,
	},
	{
		name:            "disk that awaits a history supports only its predecessor",
		edits:           []edit{{"protocol/recovery/history.go", "|| awaitsHistory &&", "|| awaitsHistory && false &&"}},
		testPackage:     "protocol/recovery",
		scenario:        "TestColdStartSelectsTheHistoryThatEnoughDisksSupport",
		expectedFailure: `most disks have the predecessor: founders = "a1"`,
	},
	{
		name:            "cold start needs a write on every disk",
		edits:           []edit{{"protocol/recovery/stalled_disk.go", "stalledCount == 1 &&", "false &&"}},
		scenario:        "TestDiskThatHangsWithinAColdStartStopsNoOtherVoter",
		expectedFailure: `through the healthy`,
	},
	{
		name:            "cold start drops the entries of a stalled disk without a confirmation",
		edits:           []edit{{"protocol/recovery/offer.go", " && isConfirmed(statuses)", ""}},
		testPackage:     "protocol/recovery",
		scenario:        "TestColdStartProceedsWithOneStalledDisk",
		expectedFailure: `no other log is as long: founders = "a2"`,
	},
	{
		name:            "cold start counts no holders of a version",
		edits:           []edit{omitHolderCount},
		testPackage:     "protocol/recovery",
		scenario:        "TestVersionThatNoQuorumCanHaveHeldYieldsInAColdStart",
		expectedFailure: `each version has one holder: founders = ""`,
	},
	{
		name:            "an unproved disk counts as a holder of a version",
		edits:           []edit{{"protocol/recovery/conflict.go", "other.GetEvidence().GetProved() && ", ""}},
		scenario:        "TestColdStartKeepsTheOnlyCopyOfARevoke",
		expectedFailure: `allows the grant whose revoke was acknowledged`,
	},
	{
		name:            "count of a version's holders omits the image",
		edits:           []edit{{"protocol/recovery/conflict.go", "GetVoterSets()...) > 0", "GetVoterSets()...) >= 0"}},
		testPackage:     "protocol/recovery",
		scenario:        "TestVersionThatNoQuorumCanHaveHeldYieldsInAColdStart",
		expectedFailure: `two holders against three: founders = "b1"`,
	},
	{
		name: "vote request leaves before its term is durable",
		edits: []edit{
			{"protocol/consensus/raft.go", "case message.GetType() == raftpb.MsgVote:", "case false:"},
			// This invariant would fail at the first election, and hide the consequence.
			{"dev/sim/durability.go", "assertsTerm && term > syncedTerm", "assertsTerm && false"},
		},
		scenario:        "TestCandidateWithAFaultyDiskLeadsNoTermTwice",
		expectedFailure: `leads term \d+ twice`,
	},
	{
		name:            "swap waits for the latest released index",
		edits:           []edit{{"protocol/consensus/reconfigure.go", "if l.swapIndex == 0 ||", "if true ||"}},
		scenario:        "TestDistantVoterRejoinsWhileEntriesAreReleased",
		expectedFailure: `c1 is not ready`,
	},
	{
		name:            "cold start compares only terms and indexes",
		edits:           []edit{omitLogSummary},
		scenario:        "TestDetectedImageOfALeaderWinsNoColdStart",
		expectedFailure: `applied another history|` + unexpectedAllowed,
	},
	{
		name:            "rejoin discards applied entries",
		edits:           []edit{{"protocol/recovery/recovery.go", "probe.Log = local.Log", ""}},
		scenario:        "TestRejoiningVotersReportAFork",
		expectedFailure: `expected a wait for accept-data-loss`,
	},
	{
		name:            "links are reset before the disk is marked as old",
		edits:           []edit{{"protocol/retirement.go", "d.node.links.ResetLinks)", "nil); d.node.links.ResetLinks()"}},
		scenario:        "TestImageIsDetectedAgainAfterAHungSync",
		expectedFailure: `waiting for the detection of the image`,
	},
	{
		name:            "term after a data loss ignores the witnesses",
		edits:           []edit{omitWitnessTerm, omitHistoryComparison},
		scenario:        "TestAbandonedHistoryLosesUnderACAWithConstantDates",
		expectedFailure: unexpectedAllowed,
	},
	{
		name:            "recent floor verifies any disk",
		edits:           []edit{{"protocol/recovery/unverified_disks.go", " && !evidence.MayBeSnapshot", ""}},
		scenario:        "TestRecentSnapshotsBlockTheColdStart",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "copied directory counts as current",
		edits:           []edit{{"protocol/recover.go", "metadata.AwaitsSwap = true", ""}},
		scenario:        "TestCopiedDirectoryHidesNoThirdLostDisk",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "any other mark proves a rollback",
		edits:           []edit{{"protocol/recovery/mark.go", "return classifyBySyncCount(mark, token)", "return RolledBack"}},
		scenario:        "TestOutdatedMarkMakesNoDiskOld",
		expectedFailure: `are old or empty`,
	},
	{
		name:            "proof of a disk ends with the process",
		edits:           []edit{{"protocol/link_table.go", "options.Links.HasDiskProof()", "false"}},
		scenario:        "TestCrashesInAColdStartNeedNoOperator",
		expectedFailure: `nothing shows that these disks are current`,
	},
	{
		name:            "start syncs after a failed mark write",
		edits:           []edit{{"protocol/recover.go", "WriteMark(metadata); err != nil", "WriteMark(metadata); false"}},
		scenario:        "TestFailedMarkWritesCostNoRaftID",
		expectedFailure: `is not ready`,
	},
	{
		name:            "declaration is announced only from the second start",
		edits:           []edit{{"protocol/link_table.go", "options.SavedMarkBeyondRestore", "options.SavedMark.IsLatest"}},
		scenario:        "TestMarkBeyondRestoreAppliesFromTheFirstStart",
		expectedFailure: `is not ready|through the healthy`,
	},
	{
		name:            "links of an outdated page are loaded",
		edits:           []edit{{"protocol/recovery/mark.go", "return mark != nil &&", "return false &&"}},
		scenario:        "TestOutdatedMarkMakesNoDiskOld",
		expectedFailure: `are old or empty`,
	},
	{
		name:            "election timeout never grows",
		edits:           []edit{{"protocol/consensus/election.go", "r.leaderlessTermCount++", ""}},
		scenario:        "TestMajorityWithASlowDiskElectsALeader",
		expectedFailure: `waiting for a commit`,
	},
	{
		name:            "repeated campaign meets that of a longer log",
		edits:           []edit{{"protocol/consensus/endorsed.go", "= 3 * voteRoundCount", "= 0"}},
		scenario:        "TestRepeatedCampaignYieldsToALongerLog",
		expectedFailure: `expected a1 in term`,
	},
	{
		name:            "cold start times out during a sync",
		edits:           []edit{{"protocol/recovery/coordinator.go", "&& status.Offer == nil", "&& false"}},
		scenario:        "TestColdStartOutlastsOneFault",
		expectedFailure: `is not ready`,
	},
	{
		name:            "only the first voter coordinates",
		edits:           []edit{{"protocol/recovery/coordinator.go", "m.takeoverTicks++", ""}},
		scenario:        "TestColdStartOutlastsOneFault",
		expectedFailure: `is not ready`,
	},
	{
		name:            "hung disk counts in a cold start",
		edits:           []edit{{"protocol/recovery/recovery.go", "local.IsDiskStalled", "false"}},
		scenario:        "TestHungDiskStartsNoColdStart",
		expectedFailure: `is not waiting for the confirmation`,
	},
	{
		name:            "leader cost ignores a rejoining voter",
		edits:           []edit{{"protocol/node.go", "peer.ProbedAt = n.tick", ""}},
		scenario:        "TestVoterRejoinsWithoutALinkToTheLeader",
		expectedFailure: `is not ready`,
	},
	{
		name:            "probes carry entries",
		edits:           []edit{{"protocol/consensus/messages.go", "message.Entries = nil", ""}},
		scenario:        "TestCatchUpOverASlowLinkRepeatsFewEntries",
		expectedFailure: `expected at most twice|is not ready`,
	},
	{
		name:            "trust needs no entry that defeats earlier candidates",
		edits:           []edit{{"protocol/recovery/coverage.go", "appliedIndex > leader.LastIndex", "true"}},
		testPackage:     "protocol/recovery",
		scenario:        "TestCoverageWaitsForAnEntryThatDefeatsEarlierCandidates",
		expectedFailure: `expected CoversAll = false`,
	},
}
