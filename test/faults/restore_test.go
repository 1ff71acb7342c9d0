//go:build integration

package faults

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/test/harness"
)

func (s *scenario) getDataDirectory(name string) string {
	s.t.Helper()
	node, err := s.cluster.FindNode(name)
	harness.RequireNoError(s.t, err)
	return node.DataDirectory
}

// copyDisk returns a copy of the data directory of node, whose replica must not be running.
func (s *scenario) copyDisk(node string) string {
	s.t.Helper()
	directory := filepath.Join(s.t.TempDir(), "data")
	harness.RequireNoError(s.t, os.CopyFS(directory, os.DirFS(s.getDataDirectory(node))))
	return directory
}

// replaceDisk replaces the data directory of a stopped replica. Unlike restore-disk, it leaves the witness and its disk mark.
func (s *scenario) replaceDisk(node, sourceDirectory string) {
	s.t.Helper()
	harness.RequireNoError(s.t, os.RemoveAll(s.getDataDirectory(node)))
	harness.RequireNoError(s.t, os.CopyFS(s.getDataDirectory(node), os.DirFS(sourceDirectory)))
}

// runClientCommand runs a client verb against the cluster.
func (s *scenario) runClientCommand(arguments ...string) harness.CommandResult {
	s.t.Helper()
	return harness.RunCommand(s.t, append(arguments, "--directory", s.cluster.Directory)...)
}

// requireExplanation waits until `grantd status` shows waitingFor and operatorAction for node.
func (s *scenario) requireExplanation(node, waitingFor, operatorAction string) {
	s.t.Helper()
	harness.WaitUntil(s.t, func() error {
		output := s.runClientCommand("status").Stdout
		return cmp.Or(findNote(output, node+": waiting for: ", waitingFor), findNote(output, node+": operator action: ", operatorAction))
	})
}

func findNote(output, prefix, expected string) error {
	for line := range strings.Lines(output) {
		if strings.HasPrefix(line, prefix) && strings.Contains(line, expected) {
			return nil
		}
	}
	return fmt.Errorf("no line starts with %q and contains %q:\n%s", prefix, expected, output)
}

func TestLostDisksCannotResurrectARevokedGrant(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*scenario){
		"two restores":    func(s *scenario) { attemptResurrection(s, "restore-disk", "a2", "b1") },
		"one empty disk":  func(s *scenario) { attemptResurrection(s, "wipe-disk", "b1") },
		"two empty disks": func(s *scenario) { attemptResurrection(s, "wipe-disk", "a2", "b1") },
	} {
		t.Run(name, func(t *testing.T) { runScenario(t, scenarioOptions{}, test) })
	}
}

// After a reboot of all five, only the cold start's choice of log keeps the one remaining copy of the revoke.
func TestColdStartKeepsTheLastCopyOfARevoke(t *testing.T) {
	t.Parallel()
	for _, restoreVerb := range []string{"restore-disk", "wipe-disk"} {
		t.Run(restoreVerb, func(t *testing.T) {
			runScenario(t, scenarioOptions{}, func(s *scenario) {
				// The cold start's coordinator, a1, is among the nodes that miss the revoke.
				missed, restored, lastCopyNode := []string{"a1", "a2"}, []string{"b1", "b2"}, "c1"
				target := s.requireGrant("a1")
				s.injectEach("backup-disk", restored...)
				s.injectEach("kill", missed...)
				revoke := newRevoke(target)
				result := s.requireWrite(lastCopyNode, revoke)
				s.injectEach("kill", listOtherVoters(missed...)...)

				s.injectEach(restoreVerb, restored...)
				s.injectEach("reboot", missed...)
				s.requireExplanation("a1", "no answer from c1", "Start or reconnect c1")
				time.Sleep(expiryWait)
				s.requireUndecided(target, listOtherVoters(lastCopyNode)...)

				s.inject("reboot %s", lastCopyNode)
				s.requireReason(target, pb.Reason_REVOKED, voters...)
				s.requireRetry(revoke, result, voters...)
			})
		})
	}
}

// In etcd-io/etcd 13509, the second restore of one backup makes Raft panic.
func TestRestoringOneBackupRepeatedly(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		restored := listOtherVoters(s.getLeader())[0]
		target := s.requireGrant(restored)
		s.inject("backup-disk %s", restored)
		s.requireWrite(restored, newRevoke(target))
		previousIDs := s.getRaftIDs(restored)
		for _, changesLeader := range []bool{false, false, true, true} {
			leader := s.getLeader()
			if changesLeader {
				s.inject("kill %s", leader)
			}
			s.inject("witness --offset=-2h %s", restored)
			s.inject("restore-disk %s", restored)
			s.requireService(listOtherVoters(restored, leader)...)
			s.requireUndecidedChecks(target, restored)
			s.inject("start %s", leader)
			s.inject("witness %s", restored)
			s.requireRejoined(previousIDs, restored)
			s.requireReason(target, pb.Reason_REVOKED, restored)
			previousIDs = append(previousIDs, s.getRaftIDs(restored)...)
		}
	})
}

// The copy holds the Raft ID in the disk mark, so only the mark's token shows that it is old.
func TestRestoreUnderARunningWitnessIsDetected(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		target, previousIDs := s.requireGrant("b1"), s.getRaftIDs("b1")
		s.inject("pause b1")
		backup := s.copyDisk("b1")
		s.inject("resume b1")
		s.injectEach("kill", "b2", "c1")
		s.requireWrite("a1", newRevoke(target))

		s.inject("kill b1")
		s.isolate("a1", "a2")
		s.replaceDisk("b1", backup)
		s.injectEach("start", "b1", "b2", "c1")
		s.requireExplanation("b1", "no answer from a1, a2", "Start or reconnect a1, a2")
		time.Sleep(expiryWait)
		s.requireUndecided(target, voters...)

		s.inject("heal")
		s.requireRejoined(previousIDs, "b1")
		s.requireReason(target, pb.Reason_REVOKED, voters...)
	})
}

// In etcd-io/etcd 16028, a restored cluster silently goes back in time.
func TestThreeLostDisksNeedAnOperator(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		// An accepted loss breaks P1, so the verified history ends before it.
		s.verifyLoad()
		lost, survivors := []string{"a1", "a2", "b1"}, []string{"b2", "c1"}
		if result := s.runClientCommand("recover", "accept-data-loss"); result.ExitCode == 0 {
			t.Fatalf("a healthy cluster accepted data loss: %+v", result)
		}
		target := s.requireGrant("a1")
		s.requireReason(target, pb.Reason_ALLOWED, survivors...)
		s.injectEach("kill", survivors...)
		lostWrite := newGrant(newSubject(), time.Hour)
		lostGrant := s.requireWrite("a1", lostWrite).GetGrant()
		s.requireWrite("a1", newRevoke(target))
		s.injectEach("kill", lost...)
		s.injectEach("wipe-disk", lost...)
		s.injectEach("start", survivors...)
		for _, node := range voters {
			s.requireExplanation(node, "the disks of a1, a2, b1 are old or empty", "grantd recover accept-data-loss")
		}
		time.Sleep(expiryWait)
		s.requireUndecided(target, voters...)

		requireCommand := func(arguments ...string) {
			t.Helper()
			harness.WaitUntil(t, func() error {
				if result := s.runClientCommand(arguments...); result.ExitCode != 0 {
					return fmt.Errorf("grantd %v: %+v", arguments, result)
				}
				return nil
			})
		}
		prefix := filepath.Join(t.TempDir(), "recovery")
		asRecovery := []string{"--cert-file", prefix + ".crt", "--key-file", prefix + ".key"}
		requireCommand("recover", "accept-data-loss", "--output", prefix)
		for _, node := range voters {
			requireCommand(append([]string{"role", "list", "--node", node}, asRecovery...)...)
			status := s.runClientCommand(append([]string{"status", "--node", node, "--json"}, asRecovery...)...).Stdout
			if !strings.Contains(status, `"grants_suspended":true`) || !strings.Contains(status, `"quarantined":true`) {
				t.Fatalf("the status of %s is %s, expected suspended grants and a quarantine", node, status)
			}
			for subject, reason := range map[string]string{
				target.GetSubject(): "REVOKED", s.live.GetSubject(): "REVOKED", lostGrant.GetSubject(): "NO_GRANT",
			} {
				result := s.runClientCommand(append([]string{"check", subject, action, resource, "--node", node, "--json"}, asRecovery...)...)
				if result.ExitCode != 1 || !strings.Contains(result.Stdout, reason) {
					t.Fatalf("the check of %s at %s returned %+v, expected %s", subject, node, result, reason)
				}
			}
		}
		s.requireUndecided(target, voters...)
		if results, failure := s.sendWrites(t.Context(), "a1", lostWrite); failure == nil {
			t.Fatalf("the lost write ran again during the quarantine: %v", results)
		}

		// The operator repeats the lost revoke, and reinstates the rest.
		requireCommand(append([]string{"revoke", target.GetGrantId()}, asRecovery...)...)
		requireCommand(append([]string{"recover", "accept-grants", "--without-replay"}, asRecovery...)...)
		s.requireRejection("a1", lostWrite, apierror.RetryWindowClosed)
		s.requireReason(lostGrant, pb.Reason_NO_GRANT, voters...)
		s.requireReason(s.live, pb.Reason_ALLOWED, voters...)
		s.requireReason(target, pb.Reason_REVOKED, voters...)
		s.requireReason(s.revoked, pb.Reason_REVOKED, voters...)
		requireCommand("grant", lostGrant.GetSubject(), action, resource, "--ttl", "1h")
		s.requireReason(lostGrant, pb.Reason_ALLOWED, voters...)
	})
}
