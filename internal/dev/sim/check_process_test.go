package sim

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol"
)

func TestCheckProcessOfAPausedReplicaAnswersOnlyUnderItsLease(t *testing.T) {
	for _, mayFreeze := range []bool{false, true} {
		t.Run(fmt.Sprint("may freeze: ", mayFreeze), func(t *testing.T) {
			s := newScenario(t, Options{MayFreeze: mayFreeze, HasVMClock: mayFreeze})
			writer, paused := s.getMachine("a1"), s.getMachine("c1")
			target := s.requireGrant(writer, time.Hour)
			allowCount := 0
			s.streamChecks([]*machine{paused}, 3*time.Second, func(m *machine, check protocol.Check) {
				if m.process.paused && check.Decision.Reason == pb.Reason_ALLOWED && check.Err == nil {
					allowCount++
				}
			}, modeStream)
			s.runFor(500 * time.Millisecond)
			resume := pauseReplicaAlone(paused)
			s.requireRevoke(writer, target)
			s.runFor(time.Second)
			resume()
			s.runFor(2 * time.Second)
			if allowCount == 0 {
				t.Error("the check process answered no check during the pause of its replica")
			}
		})
	}
}

// The replica's own report is the last one that the release of a revoke needs. Its thread can stop between its two stores of a view.
func TestCheckProcessAllowsNoGrantThatItsReplicaHasShownRevoked(t *testing.T) {
	s := newScenario(t, Options{})
	writer, lastReporter := s.getLeader(), s.getOthers(s.getLeader())[0]
	target := s.requireGrant(writer, time.Hour)
	s.runFor(time.Second)
	p := lastReporter.process
	p.renewRights(newCaller(adminSubject))
	getReason := func(tryChecks func(*protocol.CheckBatch) bool) pb.Reason {
		batch := &protocol.CheckBatch{Caller: newCaller(adminSubject), Checks: []protocol.Check{{Query: productionQuery}}}
		if !tryChecks(batch) {
			return pb.Reason_PENDING
		}
		return batch.Checks[0].Decision.Reason
	}
	childReasons := map[pb.Reason]int{}
	p.node.ShareViews(func(view *protocol.View) {
		if getReason(p.node.TryChecks) == pb.Reason_REVOKED {
			childReasons[getReason(p.tryInCheckProcess)]++
		}
		p.child.source = view
		p.child.shared, p.child.failure = view.Share()
	})
	s.scheduleEvent(150*time.Millisecond, pauseProcess(lastReporter))
	s.requireRevoke(writer, target)
	s.runFor(time.Second)
	if childReasons[pb.Reason_ALLOWED] > 0 || childReasons[pb.Reason_REVOKED] == 0 {
		t.Errorf("after the replica had answered REVOKED, its check process answered %v, expected REVOKED and never ALLOWED", childReasons)
	}
}

func TestCheckProcessRefusesAnExpiredCredential(t *testing.T) {
	s := newScenario(t, Options{})
	p, caller := s.getMachine("c1").process, newCaller(adminSubject)
	caller.NotAfterUnixNanos = int64(s.getTrueTime().Add(2 * time.Second))
	newBatch := func() *protocol.CheckBatch {
		return &protocol.CheckBatch{Caller: caller, Checks: []protocol.Check{{Query: productionQuery}}}
	}
	s.runFor(time.Second)
	p.renewRights(caller)
	for _, expected := range []bool{true, false} {
		if isAnswered := p.tryInCheckProcess(newBatch()); isAnswered != expected {
			t.Errorf("the check process answered: %t, expected %t", isAnswered, expected)
		}
		s.runFor(time.Second)
	}
}

func TestCheckProcessDecidesAfterAQuorumRound(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	s := newScenario(t, Options{MayFreeze: true})
	m := s.getMachine("c1")
	s.requireGrant(m, time.Hour)
	m.process.renewRights(newCaller(adminSubject))
	s.streamChecks([]*machine{m}, time.Second, s.expectAllowed, modeStream)
	s.runFor(2 * time.Second)
	if count := s.counts["path: attempt forwarded by the check process"]; count > 0 ||
		s.counts["path: check answered by the check process"] == 0 {
		t.Errorf("the check process forwarded %d attempts, expected that it decides every check", count)
	}
	if status := m.getStatus(); status.LeaseCheckCount != 0 || status.QuorumCheckCount != 100 {
		t.Errorf("%d checks used a lease and %d a quorum round, expected 0 and 100", status.LeaseCheckCount, status.QuorumCheckCount)
	}
}

func TestCheckProcessOfAPausedResumableReplicaAnswersNothing(t *testing.T) {
	s := newScenario(t, Options{MayFreeze: true})
	writer, paused := s.getMachine("a1"), s.getMachine("c1")
	target := s.requireGrant(writer, time.Hour)
	paused.process.renewRights(newCaller(adminSubject))
	resume := pauseReplicaAlone(paused)
	s.streamChecks([]*machine{paused}, 3*time.Second, func(m *machine, check protocol.Check) {
		if m.process.paused {
			s.expectUndecided(m, check)
		}
	}, modeStream)
	s.requireRevoke(writer, target)
	resume()
	s.runFor(4 * time.Second)
}
