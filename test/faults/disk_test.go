//go:build integration

package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/test/harness"
)

// waitForExit returns the exit status and the end of the log of a replica that stops by itself.
func (s *scenario) waitForExit(node string) (description string) {
	s.t.Helper()
	harness.WaitUntil(s.t, func() error {
		pid, err := s.cluster.GetReplicaPID(node)
		if err == nil {
			return fmt.Errorf("the replica of %s still runs as process %d", node, pid)
		}
		description = err.Error()
		return nil
	})
	return description
}

// flipBytes inverts one byte in every stride of the files that match pattern, from the given fraction of each file.
func flipBytes(t *testing.T, pattern string, startFraction float64) {
	t.Helper()
	const stride = 512
	paths, err := filepath.Glob(pattern)
	harness.RequireNoError(t, err)
	flipCount := 0
	for _, path := range paths {
		content, err := os.ReadFile(path)
		harness.RequireNoError(t, err)
		for offset := int(startFraction * float64(len(content))); offset < len(content); offset += stride {
			content[offset] ^= 0xff
			if flipCount++; startFraction > 0 {
				break
			}
		}
		harness.RequireNoError(t, os.WriteFile(path, content, 0o600))
	}
	if flipCount == 0 {
		t.Fatalf("no file that matches %s has any content", pattern)
	}
}

func TestCorruptDiskIsReplacedWithoutAWrongAnswer(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		pattern string
		// startFraction, if not 0, flips only the one byte at that fraction of each file.
		startFraction float64
	}{
		"every file":                  {"*/*", 0},
		"one byte of the log's WAL":   {"log-*/*.log", 0.5},
		"the end of the log's WAL":    {"log-*/*.log", 0.999},
		"one byte of a log table":     {"log-*/*.sst", 0.3},
		"early byte of a state table": {"state-*/*.sst", 0.1},
		"late byte of a state table":  {"state-*/*.sst", 0.7},
		"one byte of a manifest":      {"*/MANIFEST-*", 0.5},
		"one byte of the options":     {"*/OPTIONS-*", 0.5},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{}, func(s *scenario) {
				damaged := []string{s.getLeader(), "c1"}
				if damaged[0] == "c1" {
					damaged[1] = "a1"
				}
				// A restart writes tables.
				s.injectEach("stop", damaged...)
				s.injectEach("start", damaged...)
				s.requireService(voters...)
				s.injectEach("kill", damaged...)
				for _, node := range damaged {
					flipBytes(s.t, filepath.Join(s.getDataDirectory(node), test.pattern), test.startFraction)
				}
				s.requireService(listOtherVoters(damaged...)...)
				for _, node := range damaged {
					s.readEveryGrantWithRestarts(node)
				}
			})
		})
	}
}

// readEveryGrantWithRestarts records every grant of node for the history checker. A replica stops when
// a read finds corruption, so this starts it again whenever it has stopped, as a service manager does.
func (s *scenario) readEveryGrantWithRestarts(node string) {
	s.t.Helper()
	harness.WaitUntil(s.t, func() error {
		harness.RequireNoError(s.t, s.cluster.Start(s.t.Context(), node))
		call := history.Call{Start: s.getTime(), Node: node}
		grants, err := s.tryListGrants(s.t.Context(), node, "")
		call.End = s.getTime()
		for _, listed := range grants {
			s.history.RecordRead(history.Read{Call: call, GrantID: listed.GetGrantId(), Grant: listed})
		}
		return err
	})
}

// A file size limit makes the replica's writes fail as on a full disk, and needs no privileges.
func TestFullDiskStopsTheReplicaWithoutAnAcknowledgement(t *testing.T) {
	runOnLeaderAndFollower(t, scenarioOptions{}, func(s *scenario, node string) {
		// With two nodes down, every write needs the disk of node.
		down := listOtherVoters(node, s.getLeader())[:2]
		remaining := listOtherVoters(down...)
		s.injectEach("kill", down...)
		s.requireService(remaining...)
		previousIDs := s.getRaftIDs(node)

		pid, err := s.cluster.GetReplicaPID(node)
		harness.RequireNoError(s.t, err)
		// The limit also applies to the replica's log output, which stays below it. A batch exceeds it even in a new WAL.
		const maxFileSize, writeCount = 32 << 10, 1000
		harness.RequireNoError(s.t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxFileSize, Max: maxFileSize}, nil))
		for _, origin := range remaining {
			writes := newBatch(writeCount, func() *pb.Write { return newGrant(newSubject(), time.Hour) })
			if _, failure := s.sendWrites(s.t.Context(), origin, writes...); failure == nil {
				s.t.Fatalf("%s acknowledged a batch that only two disks can hold", origin)
			}
		}
		if exit := s.waitForExit(node); !strings.Contains(exit, "exit status 1") || !strings.Contains(exit, unix.EFBIG.Error()) {
			s.t.Fatalf("expected exit status 1 and the cause in the log: %s", exit)
		}

		// The new process has no limit. Its disk is current, so the three need nobody else.
		s.inject("start %s", node)
		s.requireResumed(previousIDs, node)
		s.requireService(remaining...)
		s.injectEach("start", down...)
	})
}

func TestForeignDiskIsRefusedByName(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		otherCluster := filepath.Join(t.TempDir(), "other")
		arguments := []string{"init", "--directory", otherCluster, "--host-clock", "continuous"}
		for index, node := range voters {
			arguments = append(arguments, "--node", fmt.Sprintf("%s,%s,127.0.0.1:%d", node, node[:1], 7400+10*index))
		}
		harness.RequireCommand(t, arguments...)
		otherConfig, err := config.Load(deployment.Deployment(otherCluster).GetConfigPath("b1"))
		harness.RequireNoError(t, err)
		clusterID := s.waitForStatus("b1", "ready", (*pb.GetStatusResponse).GetReady).GetClusterId()
		previousIDs := s.getRaftIDs("b1")

		s.injectEach("kill", "b1", "b2")
		ownDisk, siblingDisk := s.copyDisk("b1"), s.copyDisk("b2")
		s.inject("start b2")
		for disk, expectedNames := range map[string][]string{
			siblingDisk:               {`"b1"`, `"b2"`},
			otherConfig.DataDirectory: {clusterID, otherConfig.ClusterID},
		} {
			s.replaceDisk("b1", disk)
			s.inject("start b1")
			exit := s.waitForExit("b1")
			lastLine := exit[strings.LastIndex(exit, "\n"):]
			if !strings.Contains(lastLine, expectedNames[0]) || !strings.Contains(lastLine, expectedNames[1]) {
				t.Fatalf("expected a refusal that names %v: %s", expectedNames, exit)
			}
			s.requireService(listOtherVoters("b1")...)
		}

		// The refusals have left the disk mark alone.
		s.replaceDisk("b1", ownDisk)
		s.inject("start b1")
		s.requireResumed(previousIDs, "b1")
	})
}
