//go:build integration

package sim

import "testing"

// Scenarios declare max_unconfirmed_outage unless they set Options.MayRestoreSnapshots. This test repeats those with a cold start
// without the declaration, and with an operator who confirms the disks whenever the cold start asks for that.
func TestRecoveryWithDefaultSettings(t *testing.T) {
	usesDefaultSettings = true
	defer func() { usesDefaultSettings = false }()
	t.Run("AbandonedHistoryLosesAfterLossesWithoutAnyClock", TestAbandonedHistoryLosesAfterLossesWithoutAnyClock)
	t.Run("AbandonedHistoryWinsNoColdStart", TestAbandonedHistoryWinsNoColdStart)
	t.Run("ColdStartEndsAJointMembershipWithoutAMajority", TestColdStartEndsAJointMembershipWithoutAMajority)
	t.Run("ColdStartOutlastsOneFault", TestColdStartOutlastsOneFault)
	t.Run("DetectedImageOfALeaderWinsNoColdStart", TestDetectedImageOfALeaderWinsNoColdStart)
	t.Run("DiskFromAnotherForkCannotResume", TestDiskFromAnotherForkCannotResume)
	t.Run("FinishedReplacementCountsAsACurrentDisk", TestFinishedReplacementCountsAsACurrentDisk)
	t.Run("InterruptedColdStartKeepsEveryCopy", TestInterruptedColdStartKeepsEveryCopy)
	t.Run("InterruptedRejoinKeepsTheLastCopy", TestInterruptedRejoinKeepsTheLastCopy)
	t.Run("IsolatedFounderDecidesNothing", TestIsolatedFounderDecidesNothing)
	t.Run("PreVotesOfAFormerLeaderPostponeNoColdStart", TestPreVotesOfAFormerLeaderPostponeNoColdStart)
	t.Run("RejoiningVotersReportAFork", TestRejoiningVotersReportAFork)
	t.Run("RestartOfAllFiveLosesNothing", TestRestartOfAllFiveLosesNothing)
	t.Run("RestoreCannotResurrectARevokedGrant", TestRestoreCannotResurrectARevokedGrant)
	t.Run("RestoredDirectoriesAreDetectedAcrossAReboot", TestRestoredDirectoriesAreDetectedAcrossAReboot)
	t.Run("ThreeLostDisksNeedAnOperator", TestThreeLostDisksNeedAnOperator)
}
