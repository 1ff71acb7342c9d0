//go:build integration

package mutants

var electionMutants = []mutant{
	{
		name:            "voter with a stalled disk answers heartbeats",
		edits:           []edit{{"protocol/consensus/messages.go", "MsgHeartbeatResp && r.diskWork.IsStalled()", "MsgHeartbeatResp && false"}},
		scenario:        "TestHungDiskBlocksNoRejoinOfARebootedSite",
		expectedFailure: "the revoke failed",
	},
	{
		name:            "stalled leader relies on the leader costs",
		edits:           []edit{{"protocol/election/handover.go", "isStalled && holder != nil", "false"}},
		scenario:        "TestLeaderThatHearsAHungVoterAndOneOtherHandsOver",
		expectedFailure: "the revoke failed",
	},
	{
		name:            "a pre-vote counts as a message from the leader",
		edits:           []edit{{"protocol/consensus/messages.go", " && message.GetType() != raftpb.MsgPreVote", ""}},
		scenario:        "TestPreVotesOfAFormerLeaderPostponeNoColdStart",
		expectedFailure: "no cold start began",
	},
	{
		name:            "leader cost counts every linked voter alike",
		edits:           []edit{{"protocol/election/cost.go", "unreachableCost - connectivityUnit", "0"}},
		scenario:        "TestConnectedMajorityServesBesideAPartlyConnectedLeader",
		expectedFailure: healthyNodeRefuses,
	},
	{
		name:            "missing link waits for the placement delay",
		edits:           []edit{{"protocol/election/handover.go", "compareConnectivity(cost, ownCost) < 0", "false"}},
		scenario:        "TestConnectedMajorityServesBesideAPartlyConnectedLeader",
		expectedFailure: healthyNodeRefuses,
	},
	{
		name:            "successor needs every released entry",
		edits:           []edit{{"protocol/leadership.go", ", l.member.leases.GetDueIndex())", ")"}},
		scenario:        "TestDistantVoterWithAllLinksTakesOverUnderLoad",
		expectedFailure: `c1 does not lead`,
	},
	{
		name:            "campaign order ignores links",
		edits:           []edit{{"protocol/election/timer.go", "return compareConnectivity(", "return 0 * compareConnectivity("}},
		scenario:        "TestElectionPrefersAVoterWithAllLinks",
		expectedFailure: `the write took`,
	},
	{
		name:            "isolated leader waits for Raft's quorum check",
		edits:           []edit{{"protocol/election/timer.go", "return isolatedTickCount", "return 1"}},
		scenario:        "TestVoterThatHearsAnIsolatedLeaderDelaysTheElectionBriefly",
		expectedFailure: `the write took`,
	},
	{
		name:            "voters wait for a silent candidate",
		edits:           []edit{{"protocol/election/timer.go", `leader.Candidate != ""`, "false"}},
		scenario:        "TestVotersCampaignInOrderWhenTheirCandidateExits",
		expectedFailure: `the write took`,
	},
	{
		name:            "campaign waits for a silent predecessor",
		edits:           []edit{{"protocol/election/timer.go", "len(t.predecessors) < previousCount", "previousCount < 0"}},
		scenario:        "TestNoCampaignWaitsForAVoterThatFailedWithTheLeader",
		expectedFailure: `the write took`,
	},
	{
		name:            "campaign with a stale term is not repeated",
		edits:           []edit{{"protocol/election/timer.go", "!leader.HasVoted", "false"}},
		scenario:        "TestVoterWithAStaleTermCampaignsAgain",
		expectedFailure: `the write took`,
	},
	{
		name:            "a new leader waits again for old links",
		edits:           []edit{{"protocol/election/handover.go", "isBetterConnected && !h.hasReleased", "false"}},
		scenario:        "TestNewLeaderHandsOverAtOnceUnlessTheLinksHaveJustChanged",
		testPackage:     "protocol/election",
		expectedFailure: `the handover began after`,
	},
	{
		name:            "failed handovers are forgotten",
		edits:           []edit{{"protocol/election/handover.go", "delay = h.backoff.getDelay()", "delay = placementDelay"}},
		scenario:        "TestHandoversToASiteThatCannotReplicateBackOff",
		expectedFailure: `terms began`,
	},
	{
		name:            "a leader without a clock ignores its links",
		edits:           []edit{{"protocol/election/handover.go", " && compareConnectivity(cost, ownCost) >= 0", ""}},
		scenario:        "TestLeaderWithABrokenLinkHandsOverDuringAClockOutage",
		expectedFailure: `the revoke failed`,
	},
	{
		name:            "campaign waits for a predecessor that has had its turn",
		edits:           []edit{{"protocol/election/timer.go", " || t.hasFailedCampaign(cluster, node)", ""}},
		scenario:        "TestNoCampaignWaitsForAVoterThatHasCampaignedInVain",
		expectedFailure: `the election took`,
	},
}
