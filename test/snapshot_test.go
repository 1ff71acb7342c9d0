//go:build integration

package test

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/test/harness"
)

// requireSnapshotExit waits for process to end by itself. Signal 0 delivers nothing.
func requireSnapshotExit(t *testing.T, process *harness.Process) {
	t.Helper()
	if exitCode := process.Stop(t, 0); exitCode != 1 || !strings.Contains(process.GetOutput(t), "resumed from a snapshot") {
		t.Fatalf("the process exited with %d, expected 1 because of the snapshot", exitCode)
	}
}

// A process that keeps its memory while the counter changes is what a restored one looks like from inside.
func TestMachineResumedFromASnapshotRejoins(t *testing.T) {
	t.Run("generation counter", func(t *testing.T) { testSnapshotRejoin(t, true) })
	t.Run("disruption marker", func(t *testing.T) { testSnapshotRejoin(t, false) })
}

func testSnapshotRejoin(t *testing.T, hasGenerationCounter bool) {
	d, device := startDeployment(t), testutil.NewVMClock(t, hasGenerationCounter)
	directory := d.machines["c1"].directory
	var settings config.Config
	harness.RequireNoError(t, config.ReadJSON(filepath.Join(directory, "config.json"), &settings))
	settings.VMClockFile, settings.VMClockMarkerSignalsSnapshots = device.Path, !hasGenerationCounter
	harness.RequireNoError(t, config.WriteJSON(filepath.Join(directory, "config.json"), settings))
	d.machines["c1"].replica.Stop(t, syscall.SIGTERM)
	d.machines["c1"].witness.Stop(t, syscall.SIGTERM)
	d.startMachine("c1", directory)
	machine := d.machines["c1"]
	getRaftID := func() string {
		d.waitUntilAllowed("c1")
		return d.getStatus("c1").GetRaftId()
	}

	raftID := getRaftID()
	d.restartReplica("c1")
	if resumedID := getRaftID(); resumedID != raftID {
		t.Fatalf("the Raft ID is %s after a restart without a snapshot, expected %s", resumedID, raftID)
	}

	for _, hasReplica := range []bool{true, false} {
		t.Logf("the snapshot has a running replica: %t", hasReplica)
		if !hasReplica {
			machine.replica.Stop(t, syscall.SIGTERM)
		}
		device.SignalSnapshot(t)
		if hasReplica {
			requireSnapshotExit(t, machine.replica)
		}
		// The new replica asks the old witness for the mark, unless a poll has already ended that.
		machine.replica = d.startProcess(directory, "serve")
		requireSnapshotExit(t, machine.witness)
		machine.witness = d.startProcess(directory, "witness")
		previousID := raftID
		if raftID = getRaftID(); raftID == previousID {
			t.Fatalf("the node resumed under the Raft ID %s of the snapshot, expected a rejoin", raftID)
		}
	}
}
