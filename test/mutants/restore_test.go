//go:build integration

package mutants

const (
	coldStartNotHeld  = `expected a wait for an operator`
	unexpectedAllowed = `returned ALLOWED with error <nil>, expected REVOKED`
)

var restoreMutants = []mutant{
	{
		name:            "fenced voter retires before the others have synced",
		edits:           []edit{{"protocol/recovery/fence.go", " && m.hasSynced(status)", ""}},
		scenario:        "TestReturningSiteKeepsItsRaftIDsBesideAHungDisk",
		expectedFailure: `is not waiting for the confirmation`,
	},
	{
		name: "first boot needs no operator",
		edits: []edit{
			{"protocol/recovery/unverified_disks.go", "return !hasKnownLoss(", "return !isFirstBoot(statuses) && !hasKnownLoss("},
		},
		scenario:        "TestMachinesFromBeforeTheFirstBootFoundNoCluster",
		expectedFailure: coldStartNotHeld,
	},
	{
		name:            "saved mark is compared only by its sync count",
		edits:           []edit{{"protocol/recover.go", "diskStatus = recovery.RolledBack", ""}},
		scenario:        "TestDiskOfAReplacedMachineHidesNoThirdRestore",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "sync count of a replaced machine is continued",
		edits:           []edit{{"protocol/recover.go", "d.disk.DiscardSyncCount()", ""}},
		scenario:        "TestDiskOfAReplacedMachineHidesNoThirdRestore",
		expectedFailure: `are old or empty`,
	},
	{
		name:            "majority retires before every disk has synced",
		edits:           []edit{{"protocol/recovery/coordinator.go", "m.verifySyncs(statuses) && ", ""}},
		scenario:        "TestDiskThatHangsAsAPartitionHealsStartsNoColdStart",
		expectedFailure: `is not waiting for the confirmation`,
	},
	{
		name: "data loss raises the term by one",
		edits: []edit{
			{"protocol/recovery/coldstart.go", "return getTermAfterLoss(maxTerm, recoveryCaller)", ""},
			omitHistoryComparison,
		},
		scenario:        "TestAbandonedHistoryLosesAfterALossWithoutWitnesses",
		expectedFailure: unexpectedAllowed,
	},
	{
		name:            "term after a data loss ignores the time",
		edits:           []edit{{"protocol/recovery/data_loss.go", "max(0, recoveryCaller.NotBeforeUnixNanos)", "0"}, omitHistoryComparison},
		scenario:        "TestAbandonedHistoryLosesAfterALossWithoutWitnesses",
		expectedFailure: unexpectedAllowed,
	},
	{
		name: "start with an old disk lowers the saved mark",
		edits: []edit{
			{"storage/disk.go", "d.minSyncCount.Store(syncCount)", ""},
			// This rule would make the disks unverified. That fails the scenario too, but hides the consequence.
			{"protocol/recovery/saved_mark.go", "!hasRunRaft &&", "!hasRunRaft && false &&"},
		},
		scenario:        "TestReattachedDisksNeedConfirmationWithoutASavedCommit",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "lagging saved mark proves a disk current",
		edits:           []edit{{"protocol/recovery/saved_mark.go", "if saved.IsLatest {", "if pageMark == nil {"}},
		scenario:        "TestSavedMarkProvesNoRestoredDiskCurrent",
		expectedFailure: `answered ALLOWED, expected that it cannot decide`,
	},
	{
		name:            "the outage check judges only the newest floor",
		edits:           []edit{{"protocol/recovery/unverified_disks.go", "if floor == 0 {", "if floor >= 0 {"}},
		scenario:        "TestRestoredMachinesBlockTheColdStart",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name: "the outage check trusts two witnesses",
		edits: []edit{
			{"protocol/recovery/unverified_disks.go", "return minFloors[model.MaxFaultyVoterCount], true", "return minFloors[1], true"},
		},
		scenario:        "TestRestoredMachinesBlockTheColdStart",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "confirmation outlives a restart",
		edits:           []edit{{"protocol/recovery/unverified_disks.go", "Incarnations == combined", "Incarnations != 0 && combined != 0"}},
		scenario:        "TestLongPowerLossNeedsOneConfirmation",
		expectedFailure: coldStartNotHeld,
	},
	{
		name:            "unfinished replacement counts as current",
		edits:           []edit{{"protocol/recovery/unverified_disks.go", " || evidence.AwaitsSwap", ""}},
		scenario:        "TestUnfinishedReplacementCountsAsALostDisk",
		expectedFailure: revokedGrantAllowed,
	},
}
