package devcluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/replica/witness"
)

func TestListClockFaultsOmitsClearedFaults(t *testing.T) {
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, faultDirectory), 0o700); err != nil {
		t.Fatal(err)
	}
	for name, fault := range map[string]any{
		"a1" + witnessFaultSuffix:   witness.Fault{Offset: time.Hour},
		"a2" + witnessFaultSuffix:   witness.Fault{Mode: witness.ModeOK},
		"b1" + witnessFaultSuffix:   witness.Fault{},
		"b2" + hostClockFaultSuffix: hostclock.Fault{Rate: 0},
		"c1" + hostClockFaultSuffix: hostclock.Fault{Rate: 1},
	} {
		if err := config.WriteJSON(filepath.Join(directory, faultDirectory, name), fault); err != nil {
			t.Fatal(err)
		}
	}
	if actual, expected := ListClockFaults(directory), []ClockFault{{"a1", "witness"}, {"b2", "host-clock"}}; !slices.Equal(actual, expected) {
		t.Errorf("got %v, expected %v", actual, expected)
	}
}
