//go:build integration

package mutants

const leaseHealthFile = "protocol/lease/health.go"

var leaseBackoffMutants = []mutant{
	{
		name:            "healthy period resets no back-off",
		edits:           []edit{{leaseHealthFile, "h.backoff, h.nextBackoff = 0, 0", ""}},
		scenario:        "TestWithoutSyncLeases/SiteRegainsItsLeasesAfterEachOfRepeatedPartitions",
		expectedFailure: `has no lease`,
	},
	{
		name:            "back-off passes while the node is silent",
		edits:           []edit{{leaseHealthFile, " || elapsed >= request.HonoredDuration", ""}},
		scenario:        "TestSilenceOfAHolderEndsNoBackoff",
		expectedFailure: `flaps stalled a write`,
	},
	{
		name:            "back-off is reset any number of times",
		edits:           []edit{{leaseHealthFile, " || h.resetStallCount > maxResetStallCount", ""}},
		scenario:        "TestHolderThatFailsEveryElevenSecondsStopsStallingWrites",
		expectedFailure: `failures stalled a write`,
	},
	{
		name:            "first lag ends a lease",
		edits:           []edit{{leaseHealthFile, "h.lagDuration == maxLagDuration", "true"}},
		scenario:        "TestHolderThatMayFreezeKeepsItsLeaseThroughBriefLag",
		expectedFailure: `has no lease`,
	},
	{
		name:            "bulk load allows no lag",
		edits:           []edit{{leaseHealthFile, "if r.IsBulkLoad {", "if false {"}},
		scenario:        "TestUnevenApplyOfABulkLoadFailsNoRacingCheck",
		expectedFailure: `checks failed, expected none`,
	},
	{
		name:            "lag does not accumulate",
		edits:           []edit{{leaseHealthFile, "h.lagDuration+min(", "min("}},
		scenario:        "TestHolderThatMayFreezeLosesItsLeaseThroughLastingLag",
		expectedFailure: `writes stalled`,
	},
}
