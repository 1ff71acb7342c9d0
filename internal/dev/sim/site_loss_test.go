//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol"
)

// The last commit of the leader's site reaches site c, but not site a, whose quorum rounds then need the index that c1 has applied.
func TestSurvivorsWithoutTheLastCommitDecideChecksBeforeTheElection(t *testing.T) {
	const checkDuration = 400 * time.Millisecond
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, CallersMayFreeze: true, MayRestoreSnapshots: true})
	s.requireGrant(s.getLeader(), time.Hour)
	s.runFor(2 * time.Second)
	testutil.RequireEqual(t, "the leader's site", s.getLeader().name[:1], "b")
	s.streamGrants(s.getLeader(), 400*time.Millisecond)
	s.runFor(300 * time.Millisecond)
	s.network.blockTraffic(s.getMachines("b1", "b2"), s.getMachines("a1", "a2"))
	s.runFor(60 * time.Millisecond)
	s.killReplicas("b1", "b2")
	s.runFor(300 * time.Millisecond)
	decidedCounts := map[string]int{}
	s.streamChecks(s.getMachines("a1", "a2", "c1"), checkDuration, func(m *machine, check protocol.Check) {
		if check.Err == nil {
			decidedCounts[m.name]++
		}
	}, modeUnary)
	s.runFor(checkDuration)
	if decidedCounts["a1"]+decidedCounts["a2"] == 0 {
		t.Errorf("site a decided no check in %s, and c1 decided %d", checkDuration, decidedCounts["c1"])
	}
}
