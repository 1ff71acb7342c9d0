package faults

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/test/harness"
)

// expiryWait exceeds the lifetimes of a granted lease (800 ms) and of an observation (1 s).
const expiryWait = 1200 * time.Millisecond

var voters = devcluster.Voters

// scenarioOptions configures a scenario. The zero value is a default cluster under the default load.
type scenarioOptions struct {
	// The default of cluster.RoundTrips is harness.ShortRoundTrips.
	cluster devcluster.Options
	// quorumOnly sends every check of the load with CONSISTENCY_QUORUM.
	quorumOnly bool
	// writeRate is the load's writes a second. The default is 40.
	writeRate float64
	// hasPolicy adds deny rules, conditions and atomic writes to the load on groups.
	hasPolicy bool
}

// scenario is one cluster under load. Its methods fail the test.
type scenario struct {
	*recorder
	t       *testing.T
	cluster *devcluster.Cluster
	// load is nil once it has been verified.
	load *load
	// live and revoked are written before the first fault, and must keep their state through all of them.
	live, revoked *pb.Grant
}

// runScenario runs test in parallel with other scenarios. When test returns it
// must have ended its faults: all nodes must then serve, and the history is verified.
func runScenario(t *testing.T, options scenarioOptions, test func(*scenario)) {
	harness.RunInParallel(t)
	options.cluster.RoundTrips = cmp.Or(options.cluster.RoundTrips, harness.ShortRoundTrips)
	cluster := harness.StartCluster(t, options.cluster)
	s := &scenario{recorder: newRecorder(t, cluster), t: t, cluster: cluster}
	s.load = startLoad(t, cluster, s.recorder, options)
	s.live, s.revoked = s.requireGrant(voters[0]), s.requireGrant(voters[0])
	s.requireWrite(voters[0], newRevoke(s.revoked))
	s.requireService(s.cluster.ListNodeNames()...)
	test(s)
	if s.load != nil {
		s.verifyLoad()
	}
}

// verifyLoad requires service from all nodes, then stops the load and verifies the history.
func (s *scenario) verifyLoad() {
	s.t.Helper()
	s.requireService(s.cluster.ListNodeNames()...)
	s.load.stopAndVerify(s.t)
	s.load = nil
}

// inject runs `grantd dev fault` with the words of the formatted command.
func (s *scenario) inject(format string, arguments ...any) {
	s.t.Helper()
	command := fmt.Sprintf(format, arguments...)
	s.t.Logf("%s dev fault %s", time.Now().UTC().Format("15:04:05.000"), command)
	harness.RequireCommand(
		s.t,
		slices.Concat([]string{"dev", "fault"}, strings.Fields(command), []string{"--directory", s.cluster.Directory})...)
}

// injectEach runs one fault command, such as "witness --offset=1h", for each of nodes.
func (s *scenario) injectEach(command string, nodes ...string) {
	s.t.Helper()
	for _, node := range nodes {
		s.inject("%s %s", command, node)
	}
}

// isolate cuts the links between nodes and all other voters.
func (s *scenario) isolate(nodes ...string) {
	s.t.Helper()
	s.inject("partition %s %s", strings.Join(nodes, ","), strings.Join(listOtherVoters(nodes...), ","))
}

func listOtherVoters(excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(voters), func(node string) bool { return slices.Contains(excluded, node) })
}

// sendChecksAcrossResume queues a check of target's subject on each of paths at the paused node, and resumes it.
func (s *scenario) sendChecksAcrossResume(node string, target *pb.Grant, paths []checkPath) []history.Check {
	s.t.Helper()
	checks := make([]history.Check, len(paths))
	var calls sync.WaitGroup
	defer calls.Wait()
	for index, path := range paths {
		calls.Go(func() { checks[index] = s.sendCheck(s.t.Context(), node, path, target.GetSubject()) })
	}
	s.inject("resume %s", node)
	return checks
}

func (s *scenario) getLeader() string {
	s.t.Helper()
	leader, err := s.cluster.GetLeader(harness.NewContext(s.t))
	harness.RequireNoError(s.t, err)
	return leader
}

// waitForStatus returns the first status of node that satisfies isExpected.
func (s *scenario) waitForStatus(node, description string, isExpected func(*pb.GetStatusResponse) bool) (status *pb.GetStatusResponse) {
	s.t.Helper()
	harness.WaitUntil(s.t, func() (err error) {
		if status, err = s.cluster.GetStatus(s.t.Context(), node); err == nil && !isExpected(status) {
			status.Nodes = nil
			err = fmt.Errorf("the status of %s is {%v}, expected %s", node, status, description)
		}
		return err
	})
	return status
}

// getRaftIDs waits until each of nodes is ready, and returns their Raft IDs.
func (s *scenario) getRaftIDs(nodes ...string) (raftIDs []string) {
	s.t.Helper()
	for _, node := range nodes {
		raftIDs = append(raftIDs, s.waitForStatus(node, "ready", (*pb.GetStatusResponse).GetReady).GetRaftId())
	}
	return raftIDs
}

// requireResumed fails unless nodes serve under previousIDs.
func (s *scenario) requireResumed(previousIDs []string, nodes ...string) {
	s.t.Helper()
	if raftIDs := s.getRaftIDs(nodes...); !slices.Equal(raftIDs, previousIDs) {
		s.t.Fatalf("the Raft IDs of %v are %v, expected the previous ones %v", nodes, raftIDs, previousIDs)
	}
}

// requireRejoined fails unless each of nodes serves under a Raft ID that is not in previousIDs.
func (s *scenario) requireRejoined(previousIDs []string, nodes ...string) {
	s.t.Helper()
	for index, raftID := range s.getRaftIDs(nodes...) {
		if slices.Contains(previousIDs, raftID) {
			s.t.Fatalf("%s serves under its previous Raft ID %s", nodes[index], raftID)
		}
	}
}

// requireService is the liveness assertion. Each of nodes must accept a grant and a
// revoke, reflect both in its checks, keep the earlier writes and answer the probes.
func (s *scenario) requireService(nodes ...string) {
	s.t.Helper()
	start := s.getTime()
	for index, node := range nodes {
		next := nodes[(index+1)%len(nodes)]
		created := s.requireGrant(node)
		s.requireReason(created, pb.Reason_ALLOWED, next)
		s.requireWrite(node, newRevoke(created))
		s.requireReason(created, pb.Reason_REVOKED, next)
	}
	s.requireReason(s.live, pb.Reason_ALLOWED, nodes...)
	s.requireReason(s.revoked, pb.Reason_REVOKED, nodes...)
	harness.WaitUntil(s.t, func() error { return s.load.checkProgress(start, nodes) })
}

// requireUndecided is requireUndecidedChecks, and also fails if a grant or a revoke has a known outcome.
// These writes may take effect later, so neither touches target.
func (s *scenario) requireUndecided(target *pb.Grant, nodes ...string) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), refusalTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, node := range nodes {
		for _, write := range []*pb.Write{newGrant(newSubject(), time.Hour), newRevoke(s.revoked)} {
			calls.Go(func() {
				if results, failure := s.sendWrites(ctx, node, write); failure == nil || !history.IsOutcomeUnknown(failure) {
					s.t.Errorf("write {%v} at %s returned %v, %v; expected no outcome", write, node, results, failure)
				}
			})
		}
	}
	s.requireUndecidedChecks(target, nodes...)
}
