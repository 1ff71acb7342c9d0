//go:build integration

package sim

import (
	"cmp"
	"fmt"
	"testing"
	"testing/cryptotest"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/wire"
)

// startBulkLoad submits grantCount grants at once, in batches. It returns a function that reports whether all are acknowledged.
func (s scenario) startBulkLoad(origin *machine, grantCount int) (isComplete func() bool) {
	const batchSize = 1000
	pendingCount := grantCount / batchSize
	for batch := range pendingCount {
		var writes []*pb.Write
		for index := range batchSize {
			query := model.Query{Subject: fmt.Sprint("user:", batch, "-", index), Action: action, Resource: "wiki"}
			writes = append(writes, newGrantWrite(s.newOperationID(), query, time.Hour))
		}
		origin.process.node.Submit(newCaller(adminSubject), writes, func(_ []*pb.WriteResult, failure *apierror.Error) {
			pendingCount--
			if failure != nil {
				s.t.Errorf("batch %d failed: %v", batch, failure)
			}
		})
	}
	return func() bool { return pendingCount == 0 }
}

func TestSeedsWithABulkLoad(t *testing.T) {
	for _, seed := range []uint64{1, 2, 3, FirstAgentSeed} {
		cryptotest.SetGlobalRandom(t, seed)
		counts, err := RunWithBulkLoad(seed, nil)
		if count := counts["batched write: acknowledged"]; err != nil || count == 0 {
			t.Errorf("seed %d acknowledged %d batched writes; replay it with -bulk-load: %v", seed, count, err)
		}
	}
}

func TestBulkLoadCostsASlowVoterNoLease(t *testing.T) {
	for name, stallDuration := range map[string]time.Duration{"steady": 0, "after a stall": 900 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, RetainLog: true})
			slow := s.getMachine("c1")
			s.requireGrant(slow, time.Hour)
			slow.process.grantApplyDuration = 200 * time.Microsecond
			isComplete := s.startBulkLoad(s.getMachine("a1"), 24_000)
			if stallDuration > 0 {
				s.scheduleEvent(stallDuration, pauseProcess(slow))
				for _, m := range s.getOthers(slow) {
					m.process.grantApplyDuration = 125 * time.Microsecond
				}
				s.runFor(3500 * time.Millisecond)
			}
			if isComplete() {
				t.Fatal("the load is complete, expected that it waits for the slow voter")
			}
			s.streamChecks([]*machine{slow}, 2*time.Second, s.expectAllowed, modeUnary)
			if !s.runUntil(6*time.Second, isComplete) {
				t.Error("the load is incomplete, expected 80% of the slow voter's rate")
			}
			s.runFor(2 * time.Second)
			if count := slow.getStatus().QuorumCheckCount; count > 0 {
				t.Errorf("%d checks took a quorum round, expected none", count)
			}
		})
	}
}

// slowApplyBriefly makes each grant take grantApplyDuration at m, for duration in every period.
func (s scenario) slowApplyBriefly(m *machine, grantApplyDuration, duration, period time.Duration) {
	normal := m.process.grantApplyDuration
	for start := period; start < 10*period; start += period {
		s.scheduleEvent(start, func() { m.process.grantApplyDuration = grantApplyDuration })
		s.scheduleEvent(start+duration, func() { m.process.grantApplyDuration = normal })
	}
}

func TestUnevenApplyOfABulkLoadFailsNoRacingCheck(t *testing.T) {
	for seed := uint64(1); seed <= 6; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runUnevenBulkLoad(t, seed) })
	}
}

func runUnevenBulkLoad(t *testing.T, seed uint64) {
	s := newScenario(t, Options{Seed: seed, RetainLog: true})
	slow := s.getMachine("c1")
	slow.process.grantApplyDuration = 200 * time.Microsecond
	isComplete := s.startBulkLoad(s.getMachine("a1"), 12_000)
	s.runFor(500 * time.Millisecond)
	s.slowApplyBriefly(slow, 1200*time.Microsecond, 200*time.Millisecond, 700*time.Millisecond)
	load := s.runRacingLoad(s.machines, 1500*time.Millisecond)
	load.expectAtMost("racing check", load.racingLatencies, 130*time.Millisecond)
	if load.failedCount > 0 {
		t.Errorf("%d checks failed, expected none", load.failedCount)
	}
	if !s.runUntil(5*time.Second, isComplete) {
		t.Error("the load is incomplete")
	}
}

func TestBulkLoadOnSlowReplicasDelaysOtherWritesLittle(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	for _, m := range s.machines {
		m.process.grantApplyDuration = time.Millisecond
	}
	isComplete := s.startBulkLoad(s.getMachine("a1"), 6000)
	// The window shrinks from its initial size meanwhile.
	s.countStalls(s.machines[0], 3*time.Second)
	load := s.runRacingLoad(s.machines, time.Second)
	load.expectAtMost("write", load.writeLatencies, 300*time.Millisecond)
	if !s.runUntil(5*time.Second, isComplete) {
		t.Error("the load is incomplete")
	}
}

func TestFaultyVoterDoesNotStopABulkLoad(t *testing.T) {
	for name, injectFault := range map[string]func(*machine){
		"dead":      (*machine).killProcess,
		"hung disk": func(m *machine) { m.process.minTaskDelay = time.Hour },
		"slow disk": func(m *machine) { m.process.minTaskDelay = 400 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, RetainLog: true})
			injectFault(s.getMachine("c1"))
			s.runFor(10 * time.Second)
			if !s.runUntil(2500*time.Millisecond, s.startBulkLoad(s.getMachine("a1"), 10_000)) {
				t.Error("the load is incomplete, expected that it stops waiting for the faulty voter")
			}
		})
	}
}

// Many callers offer single grants at three times the rate that the replicas can apply.
func TestSaturatedClusterShedsGrantsAndKeepsRevoking(t *testing.T) {
	const floodDuration = 4 * time.Second
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	origin, target := s.getMachine("a1"), s.requireGrant(s.getLeader(), time.Hour)
	var callers []*wire.Caller
	for index := range 8 {
		request := &pb.RoleRequest{OperationId: s.newOperationID(), Subject: fmt.Sprint("user:admin", index), Role: "admin"}
		s.requireWrite(origin, &pb.Write{Operation: &pb.Write_AddRole{AddRole: request}})
		callers = append(callers, newCaller(request.Subject))
	}
	for _, m := range s.machines {
		m.process.grantApplyDuration = 750 * time.Microsecond
	}
	countsByReason := map[string]int{}
	for offset := time.Duration(0); offset < floodDuration; offset += 250 * time.Microsecond {
		s.scheduleEvent(offset, func() {
			query := model.Query{Subject: fmt.Sprint("user:", offset.Microseconds()), Action: action, Resource: "wiki"}
			writes := []*pb.Write{newGrantWrite(s.newOperationID(), query, time.Hour)}
			origin.process.node.Submit(drawElement(s.cluster, callers), writes, func(_ []*pb.WriteResult, failure *apierror.Error) {
				countsByReason[cmp.Or(failure, &apierror.Error{}).Reason]++
			})
		})
	}
	s.streamChecks(s.machines, floodDuration, func(m *machine, check protocol.Check) {
		if check.Err != nil {
			s.recordFailure("a check at %s failed: %v", m.name, check.Err)
		}
	}, modeUnary)
	var longest time.Duration
	for end := s.now + floodDuration; s.now < end; {
		start := s.now
		s.requireRevoke(s.getMachine("c1"), target)
		longest = max(longest, s.now-start)
	}
	s.runFor(2 * time.Second)
	t.Logf("longest revoke %v; grants by error %v", longest, countsByReason)
	if longest > time.Second {
		t.Errorf("a revoke took %v of simulated time, expected at most 1s", longest)
	}
	if grantedCount := countsByReason[""]; grantedCount < 4800 || grantedCount+countsByReason[apierror.Overloaded] != 16_000 {
		t.Errorf("grants by error = %v, expected 90%% of the capacity and %s for the rest", countsByReason, apierror.Overloaded)
	}
}
