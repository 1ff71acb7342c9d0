package harness

import (
	"testing"

	"polaris.example/grantd/internal/doctor"
	"polaris.example/grantd/internal/replica/resources"
)

// RequireAvailableDisk fails at once if doctor would report disk_low for a cluster in a temporary
// directory. A test that waits for a diagnosis without that finding would otherwise time out.
func RequireAvailableDisk(t *testing.T) {
	t.Helper()
	directory := t.TempDir()
	disk, err := resources.ReadDiskCapacity(directory)
	RequireNoError(t, err)
	if percent := disk.AvailableBytes * 100 / disk.TotalBytes; percent < doctor.MinDiskPercent {
		t.Fatalf("%d%% of the file system of %s is available, and this test needs %d%%; free space or set TMPDIR",
			percent, directory, doctor.MinDiskPercent)
	}
}
