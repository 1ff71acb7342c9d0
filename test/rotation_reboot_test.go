//go:build integration

package test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

func TestRebootDuringAKeyRotationResumesWithAMarkBeyondRestore(t *testing.T) {
	// The mark must not be on the file system of the data directory.
	markDirectory, err := os.MkdirTemp("/dev/shm", "grantd-marks-")
	harness.RequireNoError(t, err)
	t.Cleanup(func() { harness.RequireNoError(t, os.RemoveAll(markDirectory)) })
	d := startDeployment(t)
	for _, name := range devcluster.Voters {
		harness.RequireNoError(t, config.UpdateFile(filepath.Join(d.machines[name].directory, "config.json"), func(c *config.Config) error {
			c.SavedMarkFile, c.SavedMarkBeyondRestore = filepath.Join(markDirectory, name), true
			return nil
		}))
		d.restartReplica(name)
		d.waitUntilAllowed(name)
	}
	d.installFiles("c1", d.changeNode("rotate", "c1"))
	d.waitUntilAllowed(devcluster.Voters...)
	// The replica applies this grant after the flush of the rotation, even if the previous one was in the same batch.
	d.waitUntilAllowed("c1")
	expectedID := d.getStatus("c1").GetRaftId()

	machine := d.machines["c1"]
	machine.replica.Stop(t, syscall.SIGKILL)
	machine.witness.Stop(t, syscall.SIGKILL)
	d.startMachine("c1", machine.directory)
	d.waitUntilAllowed("c1")
	if raftID := d.getStatus("c1").GetRaftId(); raftID != expectedID {
		t.Errorf("c1 has Raft ID %s after the reboot, expected %s: it rejoined", raftID, expectedID)
	}
}
