package hostclock

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestGenerationGuardRefusesAFileThatCannotSignal(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "empty"), nil, 0o600))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "zero"), make([]byte, 4096), 0o600))
	for path, fragment := range map[string]string{
		filepath.Join(directory, "absent"): "no such file",
		filepath.Join(directory, "empty"):  "EOF",
		filepath.Join(directory, "zero"):   "expected a VMClock device",
		testutil.NewVMClock(t, false).Path: "set vmclock_marker_signals_snapshots",
	} {
		if _, err := OpenGenerationGuard(path, false, nil); err == nil || !strings.Contains(err.Error(), fragment) {
			t.Errorf("OpenGenerationGuard(%q) returned %v, expected %q", path, err, fragment)
		}
	}
}

func TestGenerationGuardPrefersTheCounterToTheMarker(t *testing.T) {
	for _, hasCounter := range []bool{true, false} {
		device, hasExited := testutil.NewVMClock(t, hasCounter), false
		guard, err := OpenGenerationGuard(device.Path, true, func() { hasExited = true })
		testutil.RequireNoError(t, err)
		guard.CheckGeneration()
		testutil.RequireEqual(t, "exit without a signal", hasExited, false)
		device.SignalMigration(t)
		guard.CheckGeneration()
		testutil.RequireEqual(t, "exit after a migration", hasExited, !hasCounter)
		device.SignalSnapshot(t)
		guard.CheckGeneration()
		testutil.RequireEqual(t, "exit after a snapshot", hasExited, true)
	}
}
