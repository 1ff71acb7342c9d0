//go:build integration

package sim

import "testing"

// Sync leases would mask the absence of the rules that these scenarios test. Other clusters, and two images, still depend on them.
func TestWithoutSyncLeases(t *testing.T) {
	defaultFirstSyncLeaseIndex = withoutSyncLeases
	defer func() { defaultFirstSyncLeaseIndex = 0 }()
	t.Run("ConflictingAppendForksNoLog", TestConflictingAppendForksNoLog)
	t.Run("ConsecutivePausesHideNoMemoryImage", TestConsecutivePausesHideNoMemoryImage)
	t.Run("EarlierRepliesOfAnImageConfirmNoRound", TestEarlierRepliesOfAnImageConfirmNoRound)
	t.Run("HeldReportKeepsARevokeUnreleased", TestHeldReportKeepsARevokeUnreleased)
	t.Run("HeldReportKeepsARevokeUnreleasedWithoutLeaseReplies", TestHeldReportKeepsARevokeUnreleasedWithoutLeaseReplies)
	t.Run("ImageThatWasHeardAfterARebootFormsNoMajority", TestImageThatWasHeardAfterARebootFormsNoMajority)
	t.Run("LeaderFromAMemoryImageOverwritesNoEntry", TestLeaderFromAMemoryImageOverwritesNoEntry)
	t.Run("SiteRegainsItsLeasesAfterEachOfRepeatedPartitions", TestSiteRegainsItsLeasesAfterEachOfRepeatedPartitions)
	t.Run("SlowClocksOfTwoVotersHideNoMemoryImage", TestSlowClocksOfTwoVotersHideNoMemoryImage)
	t.Run("UncorrectedFreezeHidesNoMemoryImage", TestUncorrectedFreezeHidesNoMemoryImage)
	t.Run("YoungImageThatWasHeardFormsNoMajority", TestYoungImageThatWasHeardFormsNoMajority)
}
