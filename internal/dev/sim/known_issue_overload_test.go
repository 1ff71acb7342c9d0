//go:build integration

package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/wire"
)

// starveMachines lets each machine run for runDuration and then wait for waitDuration, in turn with the others, for 10 s.
func (s scenario) starveMachines(machines []*machine, runDuration, waitDuration time.Duration) {
	end := s.now + 10*time.Second
	for index, m := range machines {
		var startWait func()
		startWait = func() {
			if resumeProcess := pauseProcess(m); resumeProcess != nil {
				s.scheduleEvent(waitDuration, resumeProcess)
			}
			if s.now < end {
				s.scheduleEvent(waitDuration+runDuration, startWait)
			}
		}
		s.scheduleEvent(time.Duration(index)*(runDuration+waitDuration)/time.Duration(len(machines)), startWait)
	}
}

func TestKnownIssueSlowRelayMultipliesTheLeadersTraffic(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, CheckReplicaCount: 4})
	s.starveMachines(s.getMachines("a1", "a2"), 10*time.Millisecond, 400*time.Millisecond)
	entryCounts := map[string]int{}
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		entryCounts[path.to] += countEntries(t, envelope)
		return false
	}
	s.runFor(3 * time.Second)
	testutil.ExpectFailure(t, "to each check replica", func() error {
		if count := min(entryCounts["a3"], entryCounts["a4"], entryCounts["a5"]); count > 0 {
			return fmt.Errorf("the leader sent %d entries across sites to each check replica", count)
		}
		return nil
	})
}

func TestKnownIssueStarvedReplicasRefuseChecks(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.requireGrant(s.getLeader(), time.Hour)
	s.starveMachines(s.machines, 50*time.Millisecond, 700*time.Millisecond)
	var failure error
	s.streamChecks(s.machines, 10*time.Second, func(m *machine, check protocol.Check) {
		if check.Err != nil {
			failure = fmt.Errorf("%s refused a check: %w", m.name, check.Err)
		} else {
			s.expectAllowed(m, check)
		}
	}, modeUnary)
	s.runFor(10 * time.Second)
	testutil.ExpectFailure(t, "refused a check", func() error { return failure })
}

// While its machine loses CPU time, a voter applies half as many writes as arrive.
func TestKnownIssueUnevenApplyBetweenContinentsCostsLeases(t *testing.T) {
	options := newSixVoterOptions(1)
	options.RoundTrips, options.ConfirmerCount = globalRoundTrips, 1
	s := newDistantScenario(t, options)
	origin, slow := s.getLeader(), s.getMachine("c1")
	s.slowApplyBriefly(slow, 200*time.Microsecond, 900*time.Millisecond, time.Second)
	const duration = 3 * time.Second
	for offset := time.Duration(0); offset < duration; offset += 10 * time.Millisecond {
		s.scheduleEvent(offset, func() {
			writes := make([]*pb.Write, 100)
			for index := range writes {
				query := model.Query{Subject: fmt.Sprint("user:", offset, "-", index), Action: action, Resource: "wiki"}
				writes[index] = newGrantWrite(s.newOperationID(), query, time.Hour)
			}
			origin.process.node.Submit(newCaller(adminSubject), writes, func([]*pb.WriteResult, *apierror.Error) {})
		})
	}
	hasLostLease := s.runUntil(duration, func() bool { return slow.getStatus().GetLeaseRemaining().AsDuration() == 0 })
	testutil.ExpectFailure(t, "lost its lease", func() error {
		if hasLostLease {
			return errors.New("c1 lost its lease under 10,000 writes a second")
		}
		return nil
	})
}
