//go:build integration

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/replica/witness"
)

func TestTwoLyingWitnessesStopNothing(t *testing.T) {
	for first := range voterCount {
		for second := range first {
			for _, offsets := range [][2]time.Duration{{time.Hour, time.Hour}, {-time.Hour, -time.Hour}, {time.Hour, -time.Hour}} {
				t.Run(fmt.Sprint(nodeNames[first], nodeNames[second], offsets), func(t *testing.T) {
					s := newScenario(t, Options{Seed: 1})
					falsetickers := []*machine{s.machines[first], s.machines[second]}
					truechimers := s.getOthers(falsetickers...)
					s.requireGrant(truechimers[0], 2*time.Second)
					for index, m := range falsetickers {
						m.setWitnessFault(witness.Fault{Offset: offsets[index]})
					}
					s.streamChecks(truechimers, 1500*time.Millisecond, s.expectAllowed)
					s.streamChecks(falsetickers, 2500*time.Millisecond, ignoreCheck)
					s.runFor(2500 * time.Millisecond)
					s.expectReasonAt(truechimers, pb.Reason_EXPIRED)
					s.verifyService(truechimers)
					s.setAllWitnessFaults(witness.Fault{})
					s.requireReady(s.machines...)
				})
			}
		}
	}
}

// A lie below the width of the quorum interval can go undetected, so the leader keeps sequencing.
func TestSmallLieOfTheLeadersWitnessCannotMoveTheFloor(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	falseticker := s.getLeader()
	for offset := 5 * time.Millisecond; offset <= 20*time.Millisecond; offset += 5 * time.Millisecond {
		falseticker.setWitnessFault(witness.Fault{Offset: offset})
		s.runFor(300 * time.Millisecond)
	}
	s.verifyService(s.getOthers(falseticker))
}

func TestIsolatedReplicaWithOneBadTimebaseNeverAllowsARevokedGrant(t *testing.T) {
	for name, damage := range map[string]func(*machine){
		"frozen witness":    func(m *machine) { m.setWitnessFault(witness.Fault{Mode: witness.ModeFrozen}) },
		"slow witness":      func(m *machine) { m.setWitnessFault(witness.Fault{DriftPPM: -900_000}) },
		"frozen host clock": func(m *machine) { m.setHostRate(0) },
		"slow host clock":   func(m *machine) { m.setHostRate(0.1) },
	} {
		for _, node := range []string{"b1", "b2", "c1"} {
			t.Run(name+" on "+node, func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1})
				a1, isolated := s.getMachine("a1"), s.getMachines(node)
				target := s.requireGrant(a1, time.Hour)
				damage(isolated[0])
				s.network.partitionMachines(isolated, s.machines)
				s.streamChecks(isolated, 2*time.Second, ignoreCheck)
				s.requireRevoke(a1, target)
				s.streamChecks(isolated, 2*time.Second, s.expectUndecided)
				s.runFor(2 * time.Second)
			})
		}
	}
}

func TestUnnoticedFreeze(t *testing.T) {
	for name, testCase := range map[string]struct {
		mayFreeze bool
		mode      checkMode
		isSafe    bool
	}{
		"may-freeze":                   {true, modeUnary, true},
		"may-freeze, caller timebase":  {true, modeStream, true},
		"continuous, quorum":           {false, modeQuorum, true},
		"continuous, caller timebase":  {false, modeStream, true},
		"continuous, wrongly declared": {false, modeUnary, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: testCase.mayFreeze, HasVMClock: testCase.mayFreeze})
			a1, frozen := s.getMachine("a1"), s.getMachines("c1")
			target := s.requireGrant(a1, time.Hour)
			s.streamChecks(frozen, time.Second, s.expectAllowed, testCase.mode)
			s.runFor(1200 * time.Millisecond)
			if status := frozen[0].getStatus(); testCase.mode == modeStream && status.LeaseCheckCount < 80 {
				t.Errorf("%d of 100 checks with a caller timebase were local, expected at least 80", status.LeaseCheckCount)
			}

			s.network.partitionMachines(frozen, s.machines)
			frozen[0].clockFaulty, frozen[0].process.paused = true, true
			frozen[0].stopTimebases()
			frozenAt := s.now
			s.requireRevoke(a1, target)
			frozen[0].startTimebases()
			frozen[0].setWitnessFault(witness.Fault{Offset: frozenAt - s.now})
			frozen[0].process.resumeExecution()

			allowedCount := 0
			s.streamChecks(frozen, time.Second, func(_ *machine, check protocol.Check) {
				if check.Err == nil && check.Decision.Reason == pb.Reason_ALLOWED {
					allowedCount++
				}
			}, testCase.mode)
			s.runFor(2 * time.Second)
			if (allowedCount == 0) != testCase.isSafe {
				t.Errorf("%d checks allowed the revoked grant; safe is expected to be %v", allowedCount, testCase.isSafe)
			}
			if !testCase.isSafe {
				// This case shows that the scenario provokes the anomaly, and that the checker sees it.
				if s.history.Verify().CountByKind[history.WrongAllow] == 0 {
					t.Error("the checker missed the wrong allow")
				}
				s.history = history.New(history.Options{})
			}
		})
	}
}

func TestOnlyRevokesAndRetriesWorkWithoutWitnesses(t *testing.T) {
	for _, mode := range []witness.Mode{
		witness.ModeSilent, witness.ModeReplay, witness.ModeFrozen, witness.ModeWrongBoot, witness.ModeBadSignature,
	} {
		t.Run(string(mode), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			a1, request := s.getMachine("a1"), newGrantWrite(s.newOperationID(), productionQuery, time.Hour)
			target := s.requireWrite(a1, request).Grant
			s.setAllWitnessFaults(witness.Fault{Mode: mode})
			// No observation lives longer than a second, however often it is repeated or forwarded.
			s.runFor(time.Second)
			s.streamChecks(s.machines, time.Second, s.expectUndecided)
			s.runFor(time.Second)
			s.expectWriteFailure(a1, newGrantWrite(s.newOperationID(), productionQuery, time.Hour),
				apierror.ClockEvidenceStale, apierror.ClockEvidenceInvalid, apierror.ClockWrongBoot, apierror.ClockRolledBack)
			if retried := s.requireWrite(a1, request).Grant; retried.GrantId != target.GrantId {
				t.Errorf("retry returned grant %s, expected %s", retried.GrantId, target.GrantId)
			}
			s.requireRevoke(a1, target)
			s.setAllWitnessFaults(witness.Fault{})
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_REVOKED)
		})
	}
}

const sequencerPauseDuration = 1500 * time.Millisecond

// pauseSequencer stops the leader's sequencer for about sequencerPauseDuration.
func (s scenario) pauseSequencer() {
	leader := s.getLeader().process
	leader.extraCooldown = sequencerPauseDuration
	s.runFor(110 * time.Millisecond)
	leader.extraCooldown = 0
}

func TestWriteHeldBeforeTheSequencerUsesNewEvidence(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.pauseSequencer()
	sentAt := s.getTrueTime().ToTime()
	if age := s.requireGrant(s.machines[0], time.Second).NotBefore.AsTime().Sub(sentAt); age < time.Second {
		t.Errorf("not_before is %v after the request, expected the time of sequencing, over a second later", age)
	}
	s.expectReasonAt(s.machines, pb.Reason_ALLOWED)
}

func TestWriteHeldBeforeTheSequencerIsRefusedWithoutNewEvidence(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.pauseSequencer()
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	s.expectWriteFailure(s.getLeader(), newGrantWrite(s.newOperationID(), productionQuery, time.Hour),
		apierror.ClockEvidenceStale, apierror.OutcomeUnknown)
	s.runFor(2 * time.Second)
	s.setAllWitnessFaults(witness.Fault{})
	s.requireReady(s.machines...)
	s.expectReasonAt(s.machines, pb.Reason_NO_GRANT)
}

func TestWriteHeldBehindTheLogKeepsItsValidity(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	for _, m := range s.machines {
		m.process.minTaskDelay = sequencerPauseDuration
		s.scheduleEvent(500*time.Millisecond, func() { m.process.minTaskDelay = 0 })
	}
	s.streamChecks(s.machines, 3*time.Second, func(m *machine, check protocol.Check) {
		if check.Err == nil && check.Decision.Reason == pb.Reason_ALLOWED {
			s.recordFailure("%s allowed a grant that expired before it committed", m.name)
		}
	})
	sentAt := s.getTrueTime().ToTime()
	if end := s.requireGrant(s.machines[0], time.Second).ExpiresAt.AsTime().Sub(sentAt); end > 1100*time.Millisecond {
		t.Errorf("the grant expires %v after the request, expected about its TTL of 1s", end)
	}
	s.expectReasonAt(s.machines, pb.Reason_EXPIRED)
	s.runFor(2 * time.Second)
}

func TestCheckHeldForReleaseUsesNewEvidence(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a1, a2 := s.getMachine("a1"), s.getMachine("a2")
	// The dead holder delays the release, so the check finds the grant applied and waits.
	s.getMachine("c1").killProcess()
	s.clients.sendWrite(a2, adminSubject, newGrantWrite(s.newOperationID(), productionQuery, time.Second), ignoreWrite)
	s.runFor(200 * time.Millisecond)
	var held protocol.Check
	s.clients.sendCheck(a1, productionQuery, modeUnary, func(check protocol.Check) { held = check })
	s.runFor(100 * time.Millisecond)
	if held.Decided {
		t.Fatalf("the check was answered %v before the release", held.Decision.Reason)
	}
	a1.process.paused = true
	s.runFor(sequencerPauseDuration)
	a1.process.resumeExecution()
	s.runFor(time.Second)
	if !held.Decided || held.Err == nil && held.Decision.Reason != pb.Reason_EXPIRED {
		t.Errorf("the held check returned %v with error %v, expected EXPIRED or a refusal", held.Decision.Reason, held.Err)
	}
}

// A freeze of all machines gives each replica the inputs of a wrong step, so both must end in the same refusal.
func TestStatusNamesTheWayOutOfAClockRefusal(t *testing.T) {
	const duration, bothCommands = 10 * time.Second, "`grantd recover confirm-disks`, and then `grantd recover accept-time`"
	injectFault := func(fault witness.Fault) func(scenario) { return func(s scenario) { s.setAllWitnessFaults(fault) } }
	for name, test := range map[string]struct {
		inject         func(scenario)
		expectedAction string
	}{
		"freeze":          {func(s scenario) { s.freezeMachines(s.machines, duration) }, bothCommands},
		"step ahead":      {injectFault(witness.Fault{Offset: duration}), bothCommands},
		"step back":       {injectFault(witness.Fault{Offset: -3 * time.Second}), "run `grantd recover accept-time`"},
		"no time servers": {injectFault(witness.Fault{Uncertainty: maxUncertainty}), "max_clock_uncertainty"},
		"no witnesses":    {injectFault(witness.Fault{Mode: witness.ModeSilent}), "`grantd doctor`"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true, MayRestoreSnapshots: true})
			target := s.requireGrant(s.machines[0], time.Hour)
			test.inject(s)
			s.runFor(failoverTimeout)
			s.expectClockRefusals(time.Second)
			s.requireRevoke(s.machines[0], target)
			for _, m := range s.machines {
				if status := m.getStatus(); status.WaitingFor == "" || !strings.Contains(status.OperatorAction, test.expectedAction) {
					t.Fatalf("%s waits for %q with the action %q, expected %q", m.name, status.WaitingFor, status.OperatorAction, test.expectedAction)
				}
			}
		})
	}
}

// Each stall ends shortly before the grant does, so the delayed replies put the end inside the interval.
func TestNetworkStallMakesNoQuorumCheckUncertainEarly(t *testing.T) {
	const stallDuration, maxLead = 250 * time.Millisecond, 150 * time.Millisecond
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	a1 := s.getMachine("a1")
	s.stopVoters("b1", "b2")
	for remaining := maxLead; remaining < 250*time.Millisecond; remaining += 15 * time.Millisecond {
		expiresAt := model.TimeFromProto(s.requireGrant(a1, 1500*time.Millisecond).ExpiresAt)
		s.streamChecks([]*machine{a1}, 1500*time.Millisecond, func(_ *machine, check protocol.Check) {
			if lead := expiresAt.Sub(s.getTrueTime()); lead > maxLead && check.Decision.Reason == pb.Reason_VALIDITY_UNCERTAIN {
				s.recordFailure("a check was uncertain %v before the end, expected at most %v", lead, maxLead)
			}
		}, modeQuorum)
		s.runFor(expiresAt.Sub(s.getTrueTime()) - remaining - stallDuration)
		s.stallLinks(s.getMachine("c1"), stallDuration)
		s.runFor(2 * time.Second)
	}
}
