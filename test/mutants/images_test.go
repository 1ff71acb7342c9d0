//go:build integration

package mutants

const (
	minorityDecidesWrite = `returned error <nil>, expected one of \[NO_QUORUM`
	imageFormsMajority   = revokedGrantAllowed + `|` + minorityDecidesWrite
	imageIsAnswered      = `answered a lease request from a memory image`
	imageAppends         = `accepted entries \d+ to \d+ from a memory image`
	imageAnswersRead     = `a majority that includes the image`
	serviceDoesNotReturn = `is not ready|a write through the healthy \w+ failed`
)

var imageMutants = []mutant{
	{
		name:            "links lost in a restart",
		edits:           []edit{{"protocol/link_table.go", "t.LoadState(options.Links)", ""}},
		scenario:        "TestProcessRestartResumesWhileASiteIsDown",
		expectedFailure: serviceDoesNotReturn,
	},
	{
		name: "heartbeat sent without saving its counter",
		edits: []edit{{
			"protocol/links.go",
			"n.links.savePage(syncLeases)",
			"if n.tick%80 == 0 { n.links.savePage(syncLeases) }",
		}},
		scenario:        "TestProcessRestartResumesWhileASiteIsDown",
		expectedFailure: serviceDoesNotReturn,
	},
	{
		name:            "skipped counter value ignored",
		edits:           []edit{{"protocol/continuity/counter.go", "header.Counter > c.Received+roundTripIncrement", "false"}},
		scenario:        "TestWithoutSyncLeases/YoungImageThatWasHeardFormsNoMajority",
		expectedFailure: imageFormsMajority,
	},
	{
		name: "counter advances without the peer",
		edits: []edit{
			{
				"protocol/continuity/saved.go",
				"l.record = records[index]",
				"l.record = records[index]; l.Counter.Received += 2 * roundTripIncrement",
			},
			{
				"protocol/continuity/counter.go",
				"header.Counter > c.Received+roundTripIncrement",
				"header.Counter > c.Received+roundTripIncrement && c.Received%2 == 0",
			},
		},
		scenario:        "TestWithoutSyncLeases/YoungImageThatWasHeardFormsNoMajority/restarts_of_.c1.",
		expectedFailure: imageFormsMajority,
	},
	{
		name:            "disk of an image not marked old",
		edits:           []edit{{"protocol/retirement.go", "wire.DiskCondition_DISK_OLD", "d.disk.GetMetadata().Condition"}},
		scenario:        "TestYoungImageThatWasHeardFormsNoMajority",
		expectedFailure: `expected DISK_OLD`,
	},
	{
		name:            "other epochs accepted",
		edits:           []edit{{"protocol/continuity/table.go", "unrelated {\n\t\treturn false", "unrelated {\n\t\treturn true"}},
		scenario:        "TestImageWithOldEpochsIsIgnored",
		expectedFailure: imageIsAnswered,
	},
	{
		name:            "append with an outdated counter accepted",
		edits:           []edit{{"protocol/continuity/table.go", " && (order != outdated || kind != Append)", ""}},
		scenario:        "TestYoungImageOfALeaderAppendsNothing",
		expectedFailure: imageAppends,
	},
	{
		name: "entries of one index and term not compared",
		edits: []edit{{"protocol/consensus/conflict.go", "!bytes.Equal(entry.Data, received.Data)", "!bytes.Equal(nil, nil)"}, {
			"protocol/consensus/conflict.go", "localHash != precedingHash", "false",
		}},
		scenario:        "TestConflictingAppendForksNoLog/the_followers_have_the_first_entry",
		expectedFailure: `applied another history`,
	},
	{
		name:            "hash of the preceding entry not compared",
		edits:           []edit{{"protocol/consensus/conflict.go", "localHash != precedingHash", "false"}},
		scenario:        "TestWithoutSyncLeases/ConflictingAppendForksNoLog/one_follower_has_only_the_second_entry",
		expectedFailure: `applied another history`,
	},
	{
		name:            "link never times out",
		edits:           []edit{{"protocol/continuity/link.go", ") > t.config.Timeout", ") < 0"}},
		scenario:        "TestImageOlderThanTheTimeoutFormsNoMajority/healthy_site_a",
		expectedFailure: imageIsAnswered,
	},
	{
		name: "link times out on the slower timebase",
		edits: []edit{{
			"protocol/continuity/link.go",
			"MaxElapsedSince(l.IncrementedAt[incrementsPerWindow-1])",
			"MinElapsedSince(l.IncrementedAt[incrementsPerWindow-1])",
		}},
		scenario:        "TestImageOlderThanTheTimeoutFormsNoMajority/frozen_host_clocks",
		expectedFailure: imageIsAnswered,
	},
	{
		name: "absence timed from a majority",
		edits: []edit{{
			"protocol/continuity/table.go",
			"max(t.confirmedRound, round)",
			"max(t.confirmedRound, round); for _, l := range t.voterLinks { l.restartTimeout(t.timer.total.Timebases) }",
		}},
		scenario:        "TestImageOlderThanTheTimeoutFormsNoMajority/healthy_site_a",
		expectedFailure: imageIsAnswered,
	},
	{
		name:            "peer trusted on reconnection",
		edits:           []edit{{"protocol/continuity/link.go", "l.State = Connected", "l.State = Trusted"}},
		scenario:        "TestTwoImagesFormNoMajorityWithTwoVoters",
		expectedFailure: imageFormsMajority,
	},
	{
		name:            "confirmed round restores no trust",
		edits:           []edit{{"protocol/leases.go", "m.restoreTrust()", ""}},
		scenario:        "TestLongBrokenLinkCostsNoRaftID",
		expectedFailure: serviceDoesNotReturn,
	},
	{
		name:            "new Raft ID restores no trust",
		edits:           []edit{{"protocol/recovery/candidate.go", "m.effects.TrustPeers()", "if request != nil { m.effects.TrustPeers() }"}},
		scenario:        "TestServiceReturnsAfterALongSilence/kill",
		expectedFailure: serviceDoesNotReturn,
	},
	{
		name:            "cold start waits for no distant link",
		edits:           []edit{{"protocol/recovery/fence.go", "max(timeout, 2*connectTimeout)", "max(timeout, connectTimeout)"}},
		scenario:        "TestColdStartWaitsForADistantLinkThatIsConnecting",
		expectedFailure: `a write through the healthy a2 failed`,
	},
	{
		name:            "confirmation reaches one node only",
		edits:           []edit{{"protocol/recovery/fence.go", "m.effects.ConfirmContinuity(rounds[index].Round)", ""}},
		scenario:        "TestOneConfirmationEndsAStopOfAThirdMachine",
		expectedFailure: serviceDoesNotReturn,
	},
	{
		name:            "fenced node never rejoins",
		edits:           []edit{{"protocol/recovery/fence.go", "return canRejoin ||", "return canRejoin && false ||"}},
		scenario:        "TestServiceReturnsAfterALongSilence/kill",
		expectedFailure: serviceDoesNotReturn,
	},
	{
		name:            "fenced followers keep their leader",
		edits:           []edit{{"protocol/recovery/fence.go", " || m.haveAllSynced(m.getAllStatuses(voters))", ""}},
		scenario:        "TestServiceReturnsAfterOnlyTheLeaderWasConnected",
		expectedFailure: serviceDoesNotReturn,
	},
	{
		name:            "fenced voters start no cold start",
		edits:           []edit{{"protocol/recovery/coordinator.go", "!status.Fenced", "true"}},
		scenario:        "TestServiceReturnsAfterALongSilence/kill",
		expectedFailure: serviceDoesNotReturn,
	},
	{
		name:            "memory images confirm each other",
		edits:           []edit{{"protocol/links.go", "n.links.isDiskProved = false", ""}},
		scenario:        "TestMajorityOfMemoryImagesWaitsForAnOperator",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "fork not detected",
		edits:           []edit{{"protocol/fork.go", "progress.GetAppliedHash() == 0", "true"}},
		scenario:        "TestForkStopsTheClusterWithoutLogSummaries",
		expectedFailure: `expected a wait for accept-data-loss`,
	},
	{
		name:            "fork not announced",
		edits:           []edit{{"protocol/links.go", "n.driver.announceFork()", ""}},
		scenario:        "TestForkStopsTheClusterWithoutLogSummaries",
		expectedFailure: `expected a wait for accept-data-loss`,
	},
	{
		name:            "memory image not detected",
		edits:           []edit{{"protocol/continuity/comparison.go", "l.lag+t.getLead() > MaxGap", "false"}},
		scenario:        "TestClockFaultHidesNoMemoryImage/dead_witness",
		expectedFailure: imageFormsMajority,
	},
	{
		name: "stall lost in a restart",
		edits: []edit{{
			"protocol/continuity/saved.go",
			"t.timer.lastTick.WitnessRunTime -= saved.Age.WitnessRunTime",
			"t.timer.lastTick.WitnessRunTime -= saved.Age.Host",
		}},
		scenario:        "TestRestartHidesNoStall",
		expectedFailure: imageFormsMajority,
	},
	{
		name:            "stall of the witness ignored",
		edits:           []edit{{"protocol/continuity/timer.go", "if faster > MaxGap", "if false"}},
		scenario:        "TestClockFaultHidesNoMemoryImage/dead_witness",
		expectedFailure: imageFormsMajority,
	},
	{
		name:            "messages from a memory image accepted",
		edits:           []edit{{"protocol/continuity/table.go", "return !t.isBehind(l) && ", "return "}},
		scenario:        "TestWithoutSyncLeases/LeaderFromAMemoryImageOverwritesNoEntry",
		expectedFailure: imageAppends,
	},
	{
		name:            "silence measured on the slower timebase",
		edits:           []edit{{"protocol/continuity/timer.go", "result.Measured += faster", "result.Measured += slower"}},
		scenario:        "TestWithoutSyncLeases/SlowClocksOfTwoVotersHideNoMemoryImage",
		expectedFailure: imageFormsMajority,
	},
	{
		name:            "lead of another voter ignored",
		edits:           []edit{{"protocol/continuity/comparison.go", "min(lead, maxLead)", "0"}},
		scenario:        "TestWithoutSyncLeases/UncorrectedFreezeHidesNoMemoryImage",
		expectedFailure: imageAnswersRead,
	},
	{
		name:            "earlier replies of an image retained",
		edits:           []edit{{"protocol/links.go", "m.leases.DiscardReplies(member.RaftId)", ""}},
		scenario:        "TestWithoutSyncLeases/EarlierRepliesOfAnImageConfirmNoRound",
		expectedFailure: imageAnswersRead,
	},
	{
		name: "two voters confirm a gap",
		edits: []edit{
			{
				"protocol/continuity/missed_time.go",
				"confirmingVoterCount = model.MinAgreeingVoterCount",
				"confirmingVoterCount = model.MinAgreeingVoterCount - 1",
			},
		},
		scenario:        "TestTwoImagesFormNoMajorityWithAFrozenSite",
		expectedFailure: minorityDecidesWrite,
	},
	{
		name:            "cold start after a gap has no time",
		edits:           []edit{{"protocol/recover.go", "d.node.clocks.tracker.GetTimeAfterForwardStep()", "0, false"}},
		scenario:        "TestFrozenMajorityNeedsNoBaselineInAHeartbeat",
		expectedFailure: `waiting for the time of three witnesses`,
	},
	{
		name:            "one clock proves a gap",
		edits:           []edit{{"protocol/continuity/missed_time.go", "aheadCount >= confirmingVoterCount", "aheadCount >= 1"}},
		scenario:        "TestTwoFastNodesCostNoRaftID",
		expectedFailure: `the Raft IDs are|` + healthyNodeRefuses + `|RECOVERING`,
	},
	{
		name:            "host clock step never refuted",
		edits:           []edit{{"protocol/continuity/host_step.go", "case t.isHostStepRefuted():", "case false:"}},
		scenario:        "TestHostClockStepFailsNoCheck",
		expectedFailure: `the Raft IDs are`,
	},
	{
		name:            "two voters refute a host clock step",
		edits:           []edit{{"protocol/continuity/host_step.go", "bothTimebasesCount >= confirmingVoterCount", "bothTimebasesCount >= 2"}},
		scenario:        "TestSuspensionIsNotTakenForAHostClockStep",
		expectedFailure: imageFormsMajority,
	},
	{
		name: "three counters refute a host clock step",
		edits: []edit{
			{"protocol/continuity/host_step.go", "counterCount > confirmingVoterCount", "counterCount >= confirmingVoterCount"},
		},
		scenario:        "TestSuspensionIsNotTakenForAHostClockStep",
		expectedFailure: imageFormsMajority,
	},
	{
		name: "host clock step lost in a restart",
		edits: []edit{
			{"protocol/continuity/saved.go", ".addHostStep(t.timer.pendingStep)", ""},
			{"protocol/continuity/saved.go", "t.timer.pendingStep > 0 || ", ""},
		},
		scenario:        "TestSuspensionIsNotTakenForAHostClockStep",
		expectedFailure: imageFormsMajority,
	},
	{
		name: "confirmed round alone restores trust",
		edits: []edit{
			{"protocol/leases.go", "m.restoreTrust()", "if round := m.leases.GetConfirmedRound(); round > 0 { n.links.TrustPeers(round - 1) }"},
		},
		scenario:        "TestImageIsNotTrustedWhileItsAcknowledgementCounts",
		expectedFailure: imageFormsMajority,
	},
	{
		name:            "a reboot hides round trips from an image",
		edits:           []edit{{"protocol/continuity/counter.go", "hasPeerRebooted || hasRebooted", "hasPeerRebooted && hasRebooted"}},
		scenario:        "TestWithoutSyncLeases/ImageThatWasHeardAfterARebootFormsNoMajority",
		expectedFailure: imageFormsMajority,
	},
	{
		name:            "both Raft IDs of a node count toward trust",
		edits:           []edit{{"protocol/recovery/coverage.go", ".GetRole() == wire.Member_VOTER", ".GetRole() >= 0"}},
		testPackage:     "protocol/recovery",
		scenario:        "TestCoverageCountsANodeOnceDuringItsSwap",
		expectedFailure: `expected round 1 for the leader only`,
	},
	{
		name:            "trust restored before the logs are applied",
		edits:           []edit{{"protocol/recovery/coverage.go", "reply.LastIndex <= appliedIndex", "true"}},
		scenario:        "TestImageIsNotTrustedWhileItsAcknowledgementCounts",
		expectedFailure: imageFormsMajority,
	},
	{
		name:            "frozen voter explains a step",
		edits:           []edit{{"protocol/continuity/missed_time.go", " && !l.latestReading.hasUnexplainedStep", ""}},
		scenario:        "TestTwoImagesFormNoMajorityWithAFrozenSite",
		expectedFailure: imageFormsMajority,
	},
	{
		name:            "consecutive pauses taken for fast timebases",
		edits:           []edit{{"protocol/continuity/timer.go", "witnessRunTime > maxWitnessSilence", "false"}},
		scenario:        "TestWithoutSyncLeases/ConsecutivePausesHideNoMemoryImage/healthy_clocks",
		expectedFailure: imageFormsMajority,
	},
	{
		name:            "consecutive pauses not measured without a witness",
		edits:           []edit{{"protocol/continuity/timer.go", "t.witnessSilence > maxWitnessSilence", "false"}},
		scenario:        "TestWithoutSyncLeases/ConsecutivePausesHideNoMemoryImage/both_faults",
		expectedFailure: imageFormsMajority,
	},
	{
		name:            "baseline in a heartbeat ignored",
		edits:           []edit{{"protocol/timekeeper.go", "k.tracker.AdoptReplacement()", ""}},
		scenario:        "TestServiceReturnsAfterFreezesInTurnAndTwoReboots",
		expectedFailure: serviceDoesNotReturn,
	},
	{
		name:            "image trusted while its leases run",
		edits:           []edit{{"protocol/continuity/table.go", " && t.tick > l.ignoredUntil", ""}},
		scenario:        "TestImageIsNotTrustedWhileItsForgottenLeasesRun",
		expectedFailure: imageIsAnswered,
	},
	{
		name:            "consecutive pauses not measured as the witness dies",
		edits:           []edit{{"protocol/continuity/timer.go", " || witnessRunTime == 0", ""}},
		scenario:        "TestWithoutSyncLeases/ConsecutivePausesHideNoMemoryImage/witnesses_die_late",
		expectedFailure: imageFormsMajority,
	},
}
