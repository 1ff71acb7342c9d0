//go:build integration

package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/test/harness"
)

// checkProcessPaths are the paths that a check process serves.
var checkProcessPaths = []checkPath{streamPath, streamQuorumPath}

func (s *scenario) listCheckProcessPIDs(node string) []int {
	s.t.Helper()
	replicaPID, err := s.cluster.GetReplicaPID(node)
	harness.RequireNoError(s.t, err)
	pids, err := devcluster.ListChildPIDs(replicaPID)
	harness.RequireNoError(s.t, err)
	return pids
}

// waitForCheckProcess returns the process ID of node's check process, once that differs from previousPID.
func (s *scenario) waitForCheckProcess(node string, previousPID int) (pid int) {
	s.t.Helper()
	harness.WaitUntil(s.t, func() error {
		pids := s.listCheckProcessPIDs(node)
		if len(pids) != 1 || pids[0] == previousPID {
			return fmt.Errorf("%s has the check processes %v, expected one other than %d", node, pids, previousPID)
		}
		pid = pids[0]
		return nil
	})
	return pid
}

// connectToCheckProcess returns a client that node's check process has answered while its replica was paused.
func (s *scenario) connectToCheckProcess(
	node string,
	credentials devcluster.Credentials,
	target *pb.Grant,
	expected pb.Reason,
) (sdk *client.Client) {
	s.t.Helper()
	checkTarget := func() error {
		ctx, cancel := context.WithTimeout(s.t.Context(), refusalTimeout)
		defer cancel()
		decision, err := sdk.Check(ctx, client.Query{Subject: target.GetSubject(), Action: action, Resource: resource})
		if err == nil && decision.Reason != expected {
			s.t.Fatalf("the check of {%v} returned %+v, expected %s", target, decision, expected)
		}
		return err
	}
	harness.WaitUntil(s.t, func() error {
		// Without a lease the check process cannot answer alone, and each failed attempt is a pause that delays the next lease.
		s.waitForStatus(node, "a lease", func(status *pb.GetStatusResponse) bool { return status.GetLeaseRemaining().AsDuration() > 0 })
		// The replica keeps a connection that arrives while it has no check process, so each attempt opens a new one.
		sdk = s.newNodeSDK(node, credentials)
		// The check process forwards checks until it knows the caller's rights and, under may-freeze, the caller's clock.
		for end := time.Now().Add(expiryWait / 4); time.Now().Before(end); time.Sleep(probeInterval) {
			if err := checkTarget(); err != nil {
				return errors.Join(err, sdk.Close())
			}
		}
		// These calls bypass the CLI, whose start-up could outlast the lease.
		harness.RequireNoError(s.t, s.cluster.PauseReplica(s.t.Context(), node))
		defer func() { harness.RequireNoError(s.t, s.cluster.Resume(s.t.Context(), node)) }()
		return checkTarget()
	})
	return sdk
}

func (s *scenario) requireReasonFromCheckProcess(target *pb.Grant, expected pb.Reason, node string) {
	s.t.Helper()
	harness.RequireNoError(s.t, s.connectToCheckProcess(node, s.cluster.Admin, target, expected).Close())
}

func (s *scenario) countLogMatches(node, pattern string) int {
	output := testutil.ReadFile(s.t, filepath.Join(s.cluster.Directory, "logs", node+".replica.log"))
	return len(regexp.MustCompile(pattern).FindAllString(output, -1))
}

// rebootWithConfig returns once node serves with the edited configuration.
func (s *scenario) rebootWithConfig(node string, editConfig func(*config.Config)) {
	s.t.Helper()
	var settings config.Config
	path := deployment.Deployment(s.cluster.Directory).GetConfigPath(node)
	harness.RequireNoError(s.t, config.ReadJSON(path, &settings))
	editConfig(&settings)
	harness.RequireNoError(s.t, config.WriteJSON(path, settings))
	s.inject("reboot %s", node)
	s.requireService(node)
}

// listDescriptors returns the paths in /proc of the files of process pid whose names start with prefix.
func listDescriptors(pid int, prefix string) (paths []string) {
	candidates, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, path := range candidates {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, prefix) {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestEitherProcessOfAReplicaFailsAlone(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]scenarioOptions{"continuous": {}, "may-freeze": {cluster: harness.NewCallerClockOptions(t)}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, options, func(s *scenario) {
				node := s.getLeader()
				previousIDs := s.getRaftIDs(node)
				for _, faults := range [][]string{
					{"pause-replica"}, {"pause-checks"}, {"kill-checks"}, {"pause-replica", "kill-checks"},
					{"kill", "start"}, {"pause-checks", "kill", "start"},
				} {
					target := s.requireGrant(node)
					s.requireReasonFromCheckProcess(target, pb.Reason_ALLOWED, node)
					for _, fault := range faults {
						s.injectEach(fault, node)
					}
					s.requireWrite(listOtherVoters(node)[0], newRevoke(target))
					s.sendChecksAcrossResume(node, target, checkProcessPaths)
					s.requireReasonFromCheckProcess(target, pb.Reason_REVOKED, node)
				}
				s.requireResumed(previousIDs, node)
			})
		})
	}
}

// The check process keeps running on clocks that have stopped, and no replica tells it that the lease has ended.
func TestCheckProcessOnFrozenClocksGivesNoStaleAnswer(t *testing.T) {
	runScenario(t, scenarioOptions{cluster: harness.NewCallerClockOptions(t)}, func(s *scenario) {
		target := s.requireGrant("c1")
		s.inject("host-clock --rate=0 c1")
		s.requireReasonFromCheckProcess(target, pb.Reason_ALLOWED, "c1")
		harness.RequireNoError(t, s.cluster.PauseReplica(t.Context(), "c1"))
		harness.RequireNoError(t, s.cluster.SetWitnessFault(t.Context(), "c1", witness.Fault{Mode: witness.ModeFrozen}))
		s.requireWrite("a1", newRevoke(target))
		s.requireUndecidedChecks(target, "c1")
		s.inject("witness c1")
		s.inject("resume c1")
		s.inject("host-clock c1")
	})
}

func TestStalledCheckProcessIsReplaced(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		stalledPID := s.waitForCheckProcess("c1", 0)
		s.inject("pause-checks c1")
		// Its reader of the index must not stop the replica's writes.
		s.requireService("c1")
		s.waitForCheckProcess("c1", stalledPID)
		s.requireReasonFromCheckProcess(s.live, pb.Reason_ALLOWED, "c1")
		testutil.RequireEqual(t, "restart count", s.readMetric("c1", "grantd_check_process_restarts_total"), 1)
	})
}

func TestCheckProcessEndsBeforeItsReplicaIsReportedGone(t *testing.T) {
	const lifetimePipeDescriptor = 7
	const noticePattern = `a peer's process has ended.*"peer":"c1"`
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		// The kernel kills a check process with its replica. A copy of its pipe stands for one that has not ended yet.
		pid := s.waitForCheckProcess("c1", 0)
		path := fmt.Sprintf("/proc/%d/fd/%d", pid, lifetimePipeDescriptor)
		testutil.RequireEqual(t, "the check process has the lifetime pipe", slices.Contains(listDescriptors(pid, "pipe:"), path), true)
		lifetimePipe, err := os.OpenFile(path, os.O_WRONLY, 0)
		harness.RequireNoError(t, err)
		defer lifetimePipe.Close()
		harness.RequireNoError(t, s.cluster.Kill(t.Context(), "c1"))
		time.Sleep(expiryWait / 4)
		testutil.RequireEqual(t, "exit notices while the pipe is open", s.countLogMatches("a1", noticePattern), 0)
		harness.RequireNoError(t, lifetimePipe.Close())
		testutil.WaitUntil(t, harness.Timeout, "a1 has an exit notice", func() bool { return s.countLogMatches("a1", noticePattern) > 0 })

		for _, fault := range []string{"resume", "pause-checks"} {
			s.inject("start c1")
			s.requireReasonFromCheckProcess(s.live, pb.Reason_ALLOWED, "c1")
			pid := s.waitForCheckProcess("c1", 0)
			s.injectEach(fault, "c1")
			s.inject("stop c1")
			if _, err := os.Stat(fmt.Sprint("/proc/", pid)); err == nil {
				t.Fatalf("the check process %d outlived a graceful stop after %s", pid, fault)
			}
		}
		testutil.RequireEqual(t, "errors in the log", s.countLogMatches("c1", `"level":"ERROR"`), 0)
		s.inject("start c1")
	})
}

func TestCheckProcessAnswersNothingAfterASnapshot(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		device := testutil.NewVMClock(t, true)
		s.rebootWithConfig("c1", func(settings *config.Config) { settings.VMClockFile = device.Path })
		s.requireReasonFromCheckProcess(s.live, pb.Reason_ALLOWED, "c1")
		// The replica is paused, so that its own exit cannot end the check process.
		harness.RequireNoError(t, s.cluster.PauseReplica(t.Context(), "c1"))
		device.SignalSnapshot(t)
		s.requireUndecidedChecks(s.live, "c1")
		testutil.WaitUntil(
			t,
			harness.Timeout,
			"the check process has exited",
			func() bool { return t.Failed() || len(s.listCheckProcessPIDs("c1")) == 0 },
		)
		if s.countLogMatches("c1", `resumed from a snapshot.*"process":"checks"`) == 0 {
			t.Error("the check process did not log the snapshot as the cause of its exit")
		}
		s.inject("reboot c1")
	})
}

func TestCheckProcessFollowsAReplacedIndex(t *testing.T) {
	const runningNode, pausedNode = "a2", "c1"
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		target, nodes := s.requireGrant("b1"), []string{runningNode, pausedNode}
		s.requireReason(target, pb.Reason_ALLOWED, nodes...)
		s.isolate(nodes...)
		s.requireWrite("b1", newRevoke(target))
		s.overflowLog()
		s.inject("pause-checks %s", pausedNode)
		s.inject("heal")
		s.requireReason(target, pb.Reason_REVOKED, pausedNode)
		s.sendChecksAcrossResume(pausedNode, target, checkProcessPaths)
		for _, node := range nodes {
			s.requireReasonFromCheckProcess(target, pb.Reason_REVOKED, node)
			if s.countLogMatches(node, catchUpImagePattern.String()) == 0 {
				t.Fatalf("the log of %s does not match %s", node, catchUpImagePattern)
			}
			indexFiles := listDescriptors(s.waitForCheckProcess(node, 0), "/memfd:grantd-index")
			testutil.RequireEqual(t, "open indexes of the check process of "+node, len(indexFiles), 1)
		}
	})
}
