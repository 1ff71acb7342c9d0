package sim

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// requireQuarantine accepts the loss that a cold start waits for, and returns the recovery certificate.
func (s scenario) requireQuarantine() *wire.Caller {
	s.t.Helper()
	operator := s.machines[0]
	s.requireCondition("a recovery subject", func() bool { return operator.getStatus().GetRecoverySubject() != "" })
	caller := newCaller(operator.getStatus().RecoverySubject)
	caller.CertificateSerial = s.newOperationID()
	caller.NotBeforeUnixNanos = int64(s.getTrueTime().Add(-time.Hour))
	if s.hasConstantIssueTime {
		caller.NotBeforeUnixNanos = int64(startTime.Add(-time.Hour))
	}
	if failure := operator.process.node.AcceptDataLossWithRecord(caller, s.acceptanceRequest); failure != nil {
		s.t.Fatal(failure)
	}
	if s.afterConsent != nil {
		s.afterConsent()
	}
	clear(s.appliedHashes)
	s.requireReady(s.machines...)
	if status := operator.getStatus(); !status.GrantsSuspended || !status.Quarantined {
		s.t.Fatalf("the status after the accepted loss is {%v}, expected suspended grants and a quarantine", status)
	}
	return caller
}

// acceptDataLoss accepts the loss that a cold start waits for, and then the grants.
func (s scenario) acceptDataLoss() {
	s.t.Helper()
	operator, caller := s.machines[0], s.requireQuarantine()
	// The loss closes the operation IDs up to five minutes after it.
	s.runFor(2 * time.Second)
	operationID := s.newOperationIDAt(s.getTrueTime().Add(5*time.Minute - time.Second))
	accept := &pb.Write{Operation: &pb.Write_AcceptGrants{AcceptGrants: &pb.AcceptGrantsRequest{OperationId: operationID}}}
	accept.GetAcceptGrants().RevocationsRepeated = true
	p := operator.process
	p.postEvent(func() { p.node.Submit(caller, []*pb.Write{accept}, func([]*pb.WriteResult, *apierror.Error) {}) })
	s.requireCondition("the end of the quarantine", func() bool { return !operator.getStatus().Quarantined })
	s.runFor(time.Second)
}

// raiseTerm restarts the leader of machines until the term has grown by count.
func (s scenario) raiseTerm(machines []*machine, count uint64) {
	s.t.Helper()
	for expectedTerm := machines[0].getStatus().Term + count; machines[0].getStatus().Term < expectedTerm; {
		for _, m := range machines {
			m.killProcess()
			m.startProcess()
		}
		s.requireReady(machines...)
		s.runFor(2 * time.Second)
	}
}

// Sites b and c reach a high term without site a, and lose their disks. A copy of one of them returns after the recovery.
func TestAbandonedHistoryWinsNoColdStart(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	attachAbandonedHistory(t, false, witness.Fault{})
}

func TestAbandonedHistoryLosesUnderACAWithConstantDates(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	attachAbandonedHistory(t, true, witness.Fault{})
}

// Only the date of the recovery certificate can raise the term.
func TestAbandonedHistoryLosesAfterALossWithoutWitnesses(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	attachAbandonedHistory(t, false, witness.Fault{Mode: witness.ModeSilent})
}

// Nothing orders the terms of the two losses, so only the count of disks shows which history is current.
func TestAbandonedHistoryLosesAfterLossesWithoutAnyClock(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	attachAbandonedHistory(t, true, witness.Fault{Mode: witness.ModeSilent})
}

// attachAbandonedHistory gives all witnesses faultAtConsent from each loss until the operator has accepted it.
func attachAbandonedHistory(t *testing.T, hasConstantIssueTime bool, faultAtConsent witness.Fault) {
	for name, hasEarlierLoss := range map[string]bool{"first loss": false, "the abandoned history follows a loss": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.hasConstantIssueTime = hasConstantIssueTime
			s.afterConsent = func() { s.setAllWitnessFaults(witness.Fault{}) }
			survivors, lost, c1 := s.getMachines("a1", "a2"), s.getMachines("b1", "b2", "c1"), s.getMachine("c1")
			loseDisks := func() {
				for _, m := range lost {
					m.replaceDisk(memorykv.NewVolume())
				}
				s.setAllWitnessFaults(faultAtConsent)
				s.bootAll()
				s.acceptDataLoss()
			}
			target := s.requireGrant(survivors[0], time.Hour)
			s.runFor(time.Second)
			survivorDisks := []*memorykv.Volume{survivors[0].volume.Clone(), survivors[1].volume.Clone()}
			if hasEarlierLoss {
				loseDisks()
			}
			for _, m := range survivors {
				m.killProcess()
			}
			s.raiseTerm(lost, 6)
			abandonedDisk := c1.volume.Clone()
			for index, m := range survivors {
				m.replaceDisk(survivorDisks[index])
			}
			loseDisks()
			s.requireRevoke(c1, target)

			c1.replaceDisk(abandonedDisk)
			s.bootAll()
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_REVOKED)
		})
	}
}

func (s scenario) bootAll() {
	for _, m := range s.machines {
		m.bootMachine()
	}
}
