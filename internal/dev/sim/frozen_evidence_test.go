//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// Two voters are down, so no other leader is elected during the freeze.
func TestWriteAfterAFreezeOfTheLeaderGetsANewInterval(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		const freezeDuration = 3500 * time.Millisecond
		s := newScenario(t, Options{Seed: seed, MayFreeze: true})
		leader := s.getLeader()
		for _, m := range s.getOthers(leader)[:2] {
			m.killProcess()
		}
		s.runFor(failoverTimeout)
		leader.clockFaulty, leader.process.paused = true, true
		leader.stopTimebases()
		s.runFor(freezeDuration)

		sentAt := s.getTrueTime()
		request := newGrantWrite(s.newOperationID(), productionQuery, time.Hour)
		s.clients.sendWrite(leader, adminSubject, request, ignoreWrite)
		s.runFor(10 * time.Millisecond)
		leader.startTimebases()
		leader.setWitnessFault(witness.Fault{Offset: -freezeDuration})
		leader.process.resumeExecution()
		s.runFor(500 * time.Millisecond)
		leader.repairClocks()
		if lag := sentAt.Sub(model.TimeFromProto(s.requireWrite(leader, request).Grant.NotBefore)); lag > maxUncertainty {
			t.Errorf("not_before is %v before the request, expected at most %v", lag, maxUncertainty)
		}
	})
}

// The frozen voters age their last observations on stopped timebases, so those agree with the one wrong witness.
func TestEvidenceOfFrozenVotersConfirmsNoWrongWitness(t *testing.T) {
	for _, duration := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond, 3500 * time.Millisecond} {
		t.Run(duration.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true})
			running := s.getMachines("b1", "b2", "c1")
			for _, m := range s.getOthers(running...) {
				m.killProcess()
			}
			s.runFor(failoverTimeout)
			setWitnessFaults(running[:2], witness.Fault{Mode: witness.ModeSilent})
			running[2].setWitnessFault(witness.Fault{Offset: -duration})
			s.scheduleEvent(duration, func() { s.streamChecks(running, time.Second, ignoreCheck, modeQuorum) })
			s.freezeMachines(running[:2], duration)
			s.setAllWitnessFaults(witness.Fault{})
			s.requireReady(running...)
		})
	}
}

// b1 probes its own wrong witness, b2 forwards an observation from before the freeze, and only the baseline of c1 shows the time.
func TestBaselineOfARunningVoterCorrectsTwoWrongWitnesses(t *testing.T) {
	t.Run("current replies", func(t *testing.T) { checkBesideTwoWrongWitnesses(t, false) })
	t.Run("replies of version 0.5.0", func(t *testing.T) { checkBesideTwoWrongWitnesses(t, true) })
}

func checkBesideTwoWrongWitnesses(t *testing.T, omitsEvidenceRound bool) {
	const duration = 300 * time.Millisecond
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	// As a voter of version 0.5.0 does, b2 does not say that its witness has answered no probe.
	s.network.intercept = func(_ link, envelope *wire.Envelope) bool {
		if reply := envelope.GetLeaseReply(); reply != nil && omitsEvidenceRound {
			reply.EvidenceRound = nil
		}
		return false
	}
	s.stopVoters("a1", "a2")
	frozen := s.getMachines("b1", "b2")
	setWitnessFaults(frozen, witness.Fault{Mode: witness.ModeSilent})
	s.getMachine("c1").setWitnessFault(witness.Fault{Offset: -duration})
	s.scheduleEvent(duration, func() {
		frozen[0].setWitnessFault(witness.Fault{Offset: -duration})
		s.streamChecks(frozen[:1], time.Second, ignoreCheck, modeQuorum)
	})
	s.freezeMachines(frozen, duration)
}

// Only the host clock and the timer of c1 measure the freeze.
func TestFrozenVotersAndASlowCounterHideNoTime(t *testing.T) {
	const duration = 3500 * time.Millisecond
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	running := s.getMachines("b1", "b2", "c1")
	for _, m := range s.getOthers(running...) {
		m.killProcess()
	}
	for range 2 {
		s.runFor(failoverTimeout)
		setWitnessFaults(running[:2], witness.Fault{Mode: witness.ModeSilent})
		running[2].setWitnessFault(witness.Fault{DriftPPM: -999_000})
		s.scheduleEvent(duration, func() {
			running[2].setWitnessFault(witness.Fault{Offset: -duration})
			s.streamChecks(running, time.Second, ignoreCheck, modeQuorum)
		})
		s.freezeMachines(running[:2], duration)
		s.setAllWitnessFaults(witness.Fault{})
		s.requireReady(running...)
	}
}
