package resources

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestMemoryIsLowByTheTightestLimit(t *testing.T) {
	monitor := Monitor{root: t.TempDir()}
	writeFile := func(name string, content ...any) {
		path := filepath.Join(monitor.root, name)
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testutil.RequireNoError(t, os.WriteFile(path, fmt.Appendln(nil, content...), 0o600))
	}
	var status *pb.ResourceStatus
	expectStatus := func(availableMebibytes uint64, isLow bool) {
		t.Helper()
		status = monitor.ReadStatus(status, 0)
		testutil.RequireEqual(t, "available MiB", status.MemoryAvailableBytes/mebibyte, availableMebibytes)
		testutil.RequireEqual(t, "memory_low", status.MemoryLow, isLow)
	}
	expectStatus(0, false)
	writeFile("proc/meminfo", "MemTotal: 8388608 kB\nMemAvailable: 819200 kB")
	expectStatus(800, true)
	writeFile("proc/meminfo", "MemTotal: 8388608 kB\nMemAvailable: 4194304 kB")
	writeFile("proc/self/cgroup", "0::/system.slice/grantd.service")
	writeFile("sys/fs/cgroup/system.slice/grantd.service/memory.max", "max")
	expectStatus(4096, false)
	testutil.RequireEqual(t, "capacity_scarce at five times the reserve", status.CapacityScarce, false)
	writeFile("proc/meminfo", "MemTotal: 8388608 kB\nMemAvailable: 3145728 kB")
	expectStatus(3072, false)
	testutil.RequireEqual(t, "capacity_scarce below four times the reserve", status.CapacityScarce, true)

	writeFile("sys/fs/cgroup/system.slice/memory.max", 2000*mebibyte)
	writeFile("sys/fs/cgroup/system.slice/memory.stat", "inactive_file", 100*mebibyte, "\nactive_file", 50*mebibyte)
	for _, step := range []struct {
		availableMebibytes uint64
		isLow              bool
	}{{210, false}, {199, true}, {210, true}, {225, false}} {
		writeFile("sys/fs/cgroup/system.slice/memory.current", (2150-step.availableMebibytes)*mebibyte)
		expectStatus(step.availableMebibytes, step.isLow)
	}
}

func TestDiskIsLowBelowItsReserve(t *testing.T) {
	for monitor, expected := range map[Monitor]bool{
		{Directory: t.TempDir(), DiskReserveBytes: 1}:       false,
		{Directory: t.TempDir(), DiskReserveBytes: 1 << 60}: true,
		{Directory: filepath.Join(t.TempDir(), "absent")}:   false,
	} {
		testutil.RequireEqual(t, fmt.Sprint("disk_low of ", monitor), monitor.ReadStatus(nil, 0).DiskLow, expected)
	}
}

func TestCapacityIsScarceWithoutDiskSpaceForATransfer(t *testing.T) {
	monitor := Monitor{Directory: t.TempDir(), DiskReserveBytes: 1, MemoryReserveBytes: 1}
	testutil.RequireEqual(t, "capacity_scarce with a small state", monitor.ReadStatus(nil, 1).CapacityScarce, false)
	testutil.RequireEqual(t, "capacity_scarce with a large state", monitor.ReadStatus(nil, 1<<60).CapacityScarce, true)
}
