//go:build integration

package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/test/harness"
)

// updateConfigs changes each voter's configuration, which its next start reads.
func (s *scenario) updateConfigs(update func(*config.Config)) {
	s.t.Helper()
	for _, node := range voters {
		path := deployment.Deployment(s.cluster.Directory).GetConfigPath(node)
		harness.RequireNoError(s.t, config.UpdateFile(path, func(c *config.Config) error {
			update(c)
			return nil
		}))
	}
}

func (s *scenario) cutPower(nodes ...string) {
	s.t.Helper()
	s.injectEach("kill", nodes...)
	s.injectEach("kill-witness", nodes...)
}

func (s *scenario) waitForCommand(arguments ...string) {
	s.t.Helper()
	harness.WaitUntil(s.t, func() error {
		if result := s.runClientCommand(arguments...); result.ExitCode != 0 {
			return fmt.Errorf("grantd %v: %+v", arguments, result)
		}
		return nil
	})
}

// takeSnapshots copies the data directory and the saved mark of each stopped voter, and returns the function that restores them.
func (s *scenario) takeSnapshots() (restore func()) {
	s.t.Helper()
	var restores []func()
	for _, node := range voters {
		markPath := filepath.Join(filepath.Dir(s.getDataDirectory(node)), "witness.mark")
		mark, err := os.ReadFile(markPath)
		harness.RequireNoError(s.t, err)
		disk := s.copyDisk(node)
		restores = append(restores, func() {
			s.replaceDisk(node, disk)
			harness.RequireNoError(s.t, os.WriteFile(markPath, mark, 0o600))
		})
	}
	return func() {
		for _, restoreNode := range restores {
			restoreNode()
		}
	}
}

func TestThreeDisksRestoredAcrossARebootAreDetected(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		restored := []string{"a1", "a2", "b1"}
		target := s.requireGrant("a1")
		s.injectEach("backup-disk", restored...)
		s.injectEach("kill", "b2", "c1")
		s.requireWrite("a1", newRevoke(target))
		s.cutPower(restored...)
		currentDisk := s.copyDisk("b1")
		s.injectEach("restore-disk", restored...)
		s.injectEach("reboot", "b2", "c1")
		s.requireExplanation("c1", "the disks of a1, a2, b1 are old or empty", "grantd recover accept-data-loss")
		s.requireUndecided(target, voters...)
		if result := s.runClientCommand("recover", "confirm-disks"); result.ExitCode == 0 {
			t.Fatalf("disks that are known to be old were confirmed: %+v", result)
		}

		s.cutPower("b1")
		s.replaceDisk("b1", currentDisk)
		s.inject("start b1")
		s.requireReason(target, pb.Reason_REVOKED, voters...)
	})
}

func TestLongOutageBlocksTheColdStart(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		// No outage is this short.
		s.updateConfigs(func(c *config.Config) { c.MaxUnconfirmedOutage = new(config.Duration(time.Millisecond)) })
		target := s.requireGrant("a1")
		s.cutPower(voters...)
		restoreSnapshots := s.takeSnapshots()
		s.injectEach("start", voters...)
		s.requireExplanation("c1", "an operator: nothing shows that these disks are current", "grantd recover confirm-disks")
		s.requireUndecided(target, voters...)
		s.waitForCommand("recover", "confirm-disks")
		s.requireReason(target, pb.Reason_ALLOWED, voters...)
		s.requireWrite("a1", newRevoke(target))
		s.verifyLoad()

		options, err := devcluster.LoadOptions(s.cluster.Directory)
		harness.RequireNoError(t, err)
		options.Directory, options.Executable = s.cluster.Directory, harness.GetExecutable(t)
		harness.RequireNoError(t, s.cluster.Down(t.Context()))
		_, err = devcluster.Up(harness.NewContext(t), options)
		harness.RequireNoError(t, err)
		s.requireReason(target, pb.Reason_REVOKED, voters...)

		harness.RequireNoError(t, s.cluster.Down(t.Context()))
		restoreSnapshots()
		upContext, cancelUp := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancelUp()
		options.Detach = true
		if _, err = devcluster.Up(upContext, options); err == nil {
			t.Fatal("dev up confirmed restored machines")
		}
		s.requireExplanation("c1", "last written", "grantd recover accept-data-loss")
		prefix := filepath.Join(t.TempDir(), "recovery")
		s.waitForCommand("recover", "accept-data-loss", "--output", prefix)
		asRecovery := []string{"--cert-file", prefix + ".crt", "--key-file", prefix + ".key"}
		s.waitForCommand(slices.Concat([]string{"role", "list"}, asRecovery)...)
		result := s.runClientCommand(slices.Concat([]string{"check", target.GetSubject(), action, resource}, asRecovery)...)
		if result.ExitCode != 1 {
			t.Fatalf("the check of a grant whose revoke was lost returned %+v, expected a refusal", result)
		}
	})
}

func TestThreeNodesServeAfterAPowerLossWithAMarkBeyondRestore(t *testing.T) {
	// The marks must not be on the file system of the data directories.
	markDirectory, err := os.MkdirTemp("/dev/shm", "grantd-marks-")
	harness.RequireNoError(t, err)
	t.Cleanup(func() { harness.RequireNoError(t, os.RemoveAll(markDirectory)) })
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		s.updateConfigs(func(c *config.Config) {
			c.SavedMarkFile, c.SavedMarkBeyondRestore = filepath.Join(markDirectory, c.Node), true
		})
		s.injectEach("kill", voters...)
		s.injectEach("start", voters...)
		survivors := []string{"b1", "b2", "c1"}
		target, previousIDs := s.requireGrant("b1"), s.getRaftIDs(survivors...)
		s.inject("backup-disk c1")
		s.requireWrite("c1", newRevoke(target))

		s.cutPower(voters...)
		s.injectEach("start", survivors...)
		s.requireResumed(previousIDs, survivors...)
		s.requireService(survivors...)
		s.inject("reboot c1")
		s.requireResumed(previousIDs, survivors...)

		s.inject("restore-disk c1")
		time.Sleep(expiryWait)
		s.requireUndecided(target, survivors...)
		s.injectEach("start", "a1", "a2")
		s.requireRejoined(previousIDs, "c1")
		s.requireReason(target, pb.Reason_REVOKED, voters...)
	})
}

func TestAbandonedHistoryWinsNoColdStart(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		// An accepted loss breaks P1, so the verified history ends before it.
		s.verifyLoad()
		lost, survivors := []string{"b1", "b2", "c1"}, []string{"a1", "a2"}
		s.injectEach("kill", survivors...)
		for range 4 {
			s.injectEach("kill", lost...)
			s.injectEach("start", lost...)
			s.requireGrant("c1")
		}
		s.inject("backup-disk c1")
		s.injectEach("kill", lost...)
		s.injectEach("wipe-disk", lost...)
		s.injectEach("start", survivors...)
		prefix := filepath.Join(t.TempDir(), "recovery")
		s.waitForCommand("recover", "accept-data-loss", "--output", prefix)
		s.waitForCommand("recover", "accept-grants", "--without-replay", "--cert-file", prefix+".crt", "--key-file", prefix+".key")
		s.requireWrite("a1", newRevoke(s.live))

		s.cutPower(voters...)
		s.inject("restore-disk c1")
		s.injectEach("start", voters...)
		s.requireReason(s.live, pb.Reason_REVOKED, voters...)
	})
}
