package auditarchive

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/replica/resources"
)

func TestDefaultArchiveDropsNoRecordWhileGrantsAreAccepted(t *testing.T) {
	f := newSealedFixture(t)
	sizeBytes := f.a.GetStatus().SizeBytes
	reserveBytes := sizeBytes / 4
	f.a.options.DiskReserveBytes = reserveBytes
	disk := resources.Capacity{TotalBytes: 3 * sizeBytes / 2}
	f.a.maintainer.readDiskCapacity = func(string) (resources.Capacity, error) { return disk, nil }
	// Grants are refused below reserveBytes.
	for _, disk.AvailableBytes = range []uint64{2 * reserveBytes, reserveBytes, 3 * reserveBytes / 4} {
		f.a.runUntilIdle()
		f.a.expectHistory("root", 1, "")
	}
	status := f.a.GetStatus()
	testutil.RequireEqual(t, "the size exceeds the budget", status.SizeBytes > status.BudgetBytes, true)

	disk.AvailableBytes = reserveBytes / 4
	f.a.maintainer.runStep()
	testutil.RequireEqual(t, "space is freed for revocations", f.a.GetStatus().SizeBytes <= sizeBytes-reserveBytes/4, true)
}
