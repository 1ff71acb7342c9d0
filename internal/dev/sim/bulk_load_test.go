package sim

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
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
