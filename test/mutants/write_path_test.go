//go:build integration

package mutants

const (
	earlyCommitFile = "protocol/earlycommit/earlycommit.go"
	pacerFile       = "protocol/sequencer/pacer.go"
)

var earlyCommitMutants = []mutant{
	{
		name:            "probe of a voter with a full window is omitted",
		edits:           []edit{{earlyCommitFile, " && message.GetIndex() >= commitIndex", ""}},
		scenario:        "TestVoterThatLostAFullWindowOfAppendsCatchesUpDuringWrites/crash",
		expectedFailure: `is not ready`,
	},
	{
		name:            "conditional commit for the leader's whole log",
		edits:           []edit{{earlyCommitFile, "log.getQuorumIndex(raftIDs)", "uint64(math.MaxUint64)"}},
		scenario:        "TestFollowerAppliesNoEntryThatLacksAMajority",
		expectedFailure: `applied another history`,
	},
	{
		name:            "conditional commit without the hash",
		edits:           []edit{{"protocol/consensus/early_commit.go", " || commit.Hash != ", " || 0 == "}},
		scenario:        "TestConditionalCommitCoversNoEntryOfAnotherHistory",
		expectedFailure: `applied another history`,
	},
	{
		name: "only six voters commit what another has applied",
		edits: []edit{{
			"protocol/consensus/early_commit.go", "hash == 0 || r.leader != nil",
			"hash == 0 || r.leader != nil || !earlycommit.UsesPairCommits(r.member.Quorum)",
		}},
		scenario:        "TestSurvivorsWithoutTheLastCommitDecideChecksBeforeTheElection",
		expectedFailure: `site a decided no check`,
	},
	{
		name:            "pair commit without the partner's hash",
		edits:           []edit{{"protocol/earlycommit/pair.go", " && hash == position.hash", ""}},
		scenario:        "TestPairCommitNeedsThePartnersCopyOfTheSameEntry",
		expectedFailure: `c1 applied index`,
	},
	{
		name:            "pair commit with a partner of any Raft ID",
		edits:           []edit{{"protocol/earlycommit/pair.go", "message.PartnerRaftId == p.verified.raftID && ", ""}},
		scenario:        "TestPairCommitNeedsBothAcknowledgements",
		testPackage:     "protocol/earlycommit",
		expectedFailure: `another Raft ID`,
	},
	{
		name:            "pair commit with a partner of any term",
		edits:           []edit{{"protocol/earlycommit/pair.go", "commit.Term == p.verified.term && ", ""}},
		scenario:        "TestPairCommitNeedsBothAcknowledgements",
		testPackage:     "protocol/earlycommit",
		expectedFailure: `another term`,
	},
}

var leaseDurationMutants = []mutant{
	{
		name:            "varying lease is ended by a shorter request",
		edits:           []edit{{"protocol/lease/grantor.go", "max(lease.expiresAt, ", "max(0, "}},
		scenario:        "TestGrantorHonorsEveryUsedLeaseWhateverItsDuration",
		testPackage:     "protocol/lease",
		expectedFailure: `used but not honored`,
	},
	{
		name:            "varying lease ignores later rounds",
		edits:           []edit{{"protocol/lease/holder.go", "h.shortenLeases(durations)", ""}},
		scenario:        "TestGrantorHonorsEveryUsedLeaseWhateverItsDuration",
		testPackage:     "protocol/lease",
		expectedFailure: `used but not honored`,
	},
}

var pacingMutants = []mutant{
	{
		name:            "pacer ignores a replica without a lease",
		edits:           []edit{{pacerFile, "if progress.isAwaited(now) {", "if progress.caughtUpAt == now {"}},
		scenario:        "TestBulkLoadCostsASlowVoterNoLease",
		expectedFailure: `expected that it waits|with error LAGGING`,
	},
	{
		name:            "window ignores the delay",
		edits:           []edit{{pacerFile, "/float64(max(delay, 1))-1", "+0*float64(delay)"}},
		scenario:        "TestBulkLoadCostsASlowVoterNoLease",
		expectedFailure: `took a quorum round|with error LAGGING`,
	},
	{
		name:            "pacer waits for a slow replica without end",
		edits:           []edit{{pacerFile, " && (now-r.caughtUpAt)/catchUpPeriod%2 == 0", ""}},
		scenario:        "TestFaultyVoterDoesNotStopABulkLoad",
		expectedFailure: `the load is incomplete`,
	},
	{
		name:            "one entry takes the whole window",
		edits:           []edit{{"protocol/sequencer/sequencer.go", "minEntriesPerWindow = 3", "minEntriesPerWindow = 1"}},
		scenario:        "TestBulkLoadCostsASlowVoterNoLease",
		expectedFailure: `the load is incomplete`,
	},
	{
		name:            "turn exceeds the window",
		edits:           []edit{{"protocol/sequencer/queue.go", "min(w.budget, maxTurnWeight)", "maxTurnWeight"}},
		scenario:        "TestBulkLoadOnSlowReplicasDelaysOtherWritesLittle",
		expectedFailure: `a write at site`,
	},
	{
		name:            "reports ignore a bulk load",
		edits:           []edit{{"protocol/sequencer/sequencer.go", "now < s.bulkLoadUntil", "false"}},
		scenario:        "TestUnevenApplyOfABulkLoadFailsNoRacingCheck",
		expectedFailure: `a racing check at site`,
	},
	{
		name:            "single grants fill the log",
		edits:           []edit{{"protocol/sequencer/queue.go", "w.lightWeight >= w.lightLimit", "false"}},
		scenario:        "TestSaturatedClusterShedsGrantsAndKeepsRevoking",
		expectedFailure: `a revoke took`,
	},
	{
		name:            "check replicas return to a relay that has stalled",
		edits:           []edit{{"protocol/peers/peers.go", "p.ResumedAt = now", ""}},
		scenario:        "TestCheckReplicasAvoidARelayThatStallsRepeatedly",
		expectedFailure: `expected that a2 relays all`,
	},
	{
		name:            "queued grants time out",
		edits:           []edit{{"protocol/sequencer/saturation.go", "s.now-s.drainedAt >= shedDelay", "false"}},
		scenario:        "TestSaturatedClusterShedsGrantsAndKeepsRevoking",
		expectedFailure: `grants by error = `,
	},
	{
		name:            "queued batches time out",
		edits:           []edit{{"protocol/forwarder/forwarder.go", "write.progressedAt = max(write.progressedAt, f.appliedAt)", ""}},
		testPackage:     "protocol/forwarder",
		scenario:        "TestQueuedBatchWaitsWhileTheLeaderSequencesOtherWrites",
		expectedFailure: `the outcome is "OUTCOME_UNKNOWN"`,
	},
}
