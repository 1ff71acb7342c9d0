//go:build integration

package faults

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// gapDuration exceeds the 5 s that a machine may miss.
const gapDuration = 6 * time.Second

var mayFreezeOptions = scenarioOptions{cluster: devcluster.Options{MayFreeze: true, IndependentCallers: true}}

func (s *scenario) getWitnessPID(node string) int {
	s.t.Helper()
	settings, err := config.Load(filepath.Join(s.cluster.Directory, "nodes", node, "config.json"))
	harness.RequireNoError(s.t, err)
	// The socket's absolute path can exceed the limit of 108 bytes.
	directory, err := os.Open(filepath.Dir(settings.WitnessSocket))
	harness.RequireNoError(s.t, err)
	defer directory.Close()
	socketPath := fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(settings.WitnessSocket))
	socket, err := net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: socketPath})
	harness.RequireNoError(s.t, err)
	defer socket.Close()
	file, err := socket.File()
	harness.RequireNoError(s.t, err)
	defer file.Close()
	credentials, err := unix.GetsockoptUcred(int(file.Fd()), unix.SOL_SOCKET, unix.SO_PEERCRED)
	harness.RequireNoError(s.t, err)
	return int(credentials.Pid)
}

// pauseWitness stops the witness process of node until resume is called or the test ends.
func (s *scenario) pauseWitness(node string) (resume func()) {
	s.t.Helper()
	pid := s.getWitnessPID(node)
	harness.RequireNoError(s.t, unix.Kill(pid, unix.SIGSTOP))
	resume = func() { _ = unix.Kill(pid, unix.SIGCONT) }
	s.t.Cleanup(resume)
	return resume
}

// From inside, a machine that resumes from a memory image looks like one that was stopped when the image was taken.
func TestMachineThatMissedTimeFormsNoMajority(t *testing.T) {
	t.Parallel()
	for name, stopMachine := range map[string]func(*scenario) (resumeWitness func()){
		"the clocks stop": func(s *scenario) func() {
			s.inject("host-clock --rate=0 c1")
			s.inject("pause c1")
			s.inject("witness --mode=frozen c1")
			return func() { s.inject("witness c1") }
		},
		"the clocks advance": func(s *scenario) func() {
			s.inject("pause c1")
			return s.pauseWitness("c1")
		},
		"the witness is dead": func(s *scenario) func() {
			s.inject("kill-witness c1")
			s.inject("pause c1")
			return func() { s.inject("start c1") }
		},
		"the host clock is fast": func(s *scenario) func() {
			s.inject("host-clock --rate=10 c1")
			time.Sleep(time.Second)
			s.inject("pause c1")
			return s.pauseWitness("c1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, mayFreezeOptions, func(s *scenario) {
				previousIDs := s.getRaftIDs("c1")
				resumeWitness := stopMachine(s)
				time.Sleep(gapDuration)
				s.isolate("a1", "a2", "c1")
				resumeWitness()
				s.inject("resume c1")
				s.inject("host-clock c1")
				time.Sleep(2 * expiryWait)
				s.requireUndecided(s.live, "a1", "a2", "c1")
				s.inject("heal")
				s.requireRejoined(previousIDs, "c1")
			})
		})
	}
}

// takeMemoryImage kills the replica of node, and copies its disk, its saved mark and its witness's
// page. resume restores all three, so that the mark matches the old disk, and starts the replica.
func (s *scenario) takeMemoryImage(node string) (resume func()) {
	s.t.Helper()
	s.inject("kill %s", node)
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", s.getWitnessPID(node)))
	harness.RequireNoError(s.t, err)
	pageIndex := slices.IndexFunc(descriptors, func(path string) bool {
		target, _ := os.Readlink(path)
		return strings.HasPrefix(target, "/memfd:grantd-witness")
	})
	if pageIndex < 0 {
		s.t.Fatalf("none of %v is the witness page", descriptors)
	}
	disk, contents := s.copyDisk(node), map[string][]byte{}
	for _, path := range []string{descriptors[pageIndex], filepath.Join(filepath.Dir(s.getDataDirectory(node)), "witness.mark")} {
		contents[path], err = os.ReadFile(path)
		harness.RequireNoError(s.t, err)
	}
	s.inject("start %s", node)
	return func() {
		s.inject("kill %s", node)
		s.replaceDisk(node, disk)
		for path, content := range contents {
			// The page cannot be truncated.
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			harness.RequireNoError(s.t, err)
			_, err = file.Write(content)
			harness.RequireNoError(s.t, errors.Join(err, file.Close()))
		}
		s.inject("start %s", node)
	}
}

// Site a misses a revoke. c1 acknowledges it, forgets it, and then reaches only site a.
func TestMemoryImageRevivesNoRevokedGrant(t *testing.T) {
	runWithoutVMClock(t, resumeImageWithoutARevoke)
}

func resumeImageWithoutARevoke(t *testing.T, options devcluster.Options) {
	t.Parallel()
	for _, isHeard := range []bool{false, true} {
		t.Run(fmt.Sprint("site a hears c1 after the image=", isHeard), func(t *testing.T) {
			runScenario(t, scenarioOptions{cluster: options}, func(s *scenario) {
				target, previousIDs := s.requireGrant("b1"), s.getRaftIDs("c1")
				if !isHeard {
					s.injectEach("kill", "a1", "a2")
					// Taking the image stops c1, which only a pinned triple outlasts.
					s.requireService("b1", "b2", "c1")
				}
				resume := s.takeMemoryImage("c1")
				if isHeard {
					s.requireService(voters...)
					s.injectEach("kill", "a1", "a2")
				} else {
					time.Sleep(gapDuration)
				}
				s.requireWrite("b1", newRevoke(target))
				s.injectEach("kill", "b1", "b2")
				resume()
				s.injectEach("start", "a1", "a2")
				s.requireExplanation("c1", "resumed from a memory image", "reconnect")
				s.requireUndecided(target, "a1", "a2", "c1")
				s.injectEach("start", "b1", "b2")
				s.requireRejoined(previousIDs, "c1")
				s.requireReason(target, pb.Reason_REVOKED, voters...)
			})
		})
	}
}

func TestOneConfirmationEndsAStopOfAThirdMachine(t *testing.T) {
	runScenario(t, mayFreezeOptions, func(s *scenario) {
		running := []string{"b1", "b2", "c1"}
		previousIDs := s.getRaftIDs(running...)
		s.injectEach("kill", "a1", "a2")
		s.inject("pause c1")
		resumeWitness := s.pauseWitness("c1")
		time.Sleep(gapDuration)
		resumeWitness()
		s.inject("resume c1")
		for _, node := range running {
			s.requireExplanation(node, "may have resumed from a memory image", "grantd recover confirm-disks")
		}
		if result := s.runClientCommand("recover", "confirm-disks"); result.ExitCode != 0 {
			t.Fatalf("grantd recover confirm-disks: %+v", result)
		}
		s.requireService(running...)
		s.requireResumed(previousIDs, running...)
		s.injectEach("start", "a1", "a2")
	})
}

// Site a is down, so giving up any Raft ID would stop the cluster until it returns.
func TestLongPauseOfThreeReplicasCostsNoRaftID(t *testing.T) {
	runScenario(t, mayFreezeOptions, func(s *scenario) {
		s.attachVMClockDevices()
		previousIDs := s.getRaftIDs(voters...)
		s.injectEach("kill", "a1", "a2")
		s.injectEach("pause", "b1", "b2", "c1")
		time.Sleep(gapDuration)
		s.injectEach("resume", "b1", "b2", "c1")
		s.requireService("b1", "b2", "c1")
		s.injectEach("start", "a1", "a2")
		s.requireResumed(previousIDs, voters...)
	})
}
