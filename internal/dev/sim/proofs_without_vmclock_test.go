//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// Four tests of leases need a VMClock device under may-freeze. These are their counterparts for the two proofs of a machine without one.

// runWithEachProof runs test on five and six voters, with quorum rounds and with confirmation. Sites a and c have at least two replicas.
func runWithEachProof(t *testing.T, test func(t *testing.T, s scenario, isConfirmed bool)) {
	for _, voterCount := range []int{5, 6} {
		for confirmerCount := range 2 {
			t.Run(fmt.Sprint(voterCount, " voters, confirmer_count=", confirmerCount), func(t *testing.T) {
				options := getConfirmedOptions(confirmerCount)
				options.VoterCount, options.CheckReplicaCount = voterCount, 7-voterCount
				test(t, newScenario(t, options), confirmerCount > 0)
			})
		}
	}
}

// countAllowsAfterAnUnnoticedFreeze revokes a grant while frozen are frozen. Afterwards they receive confirmations and nothing else.
func countAllowsAfterAnUnnoticedFreeze(t *testing.T, s scenario, frozen []*machine, modes ...checkMode) (allowedCount int) {
	writer := s.getMachine("b1")
	target := s.requireGrant(writer, time.Hour)
	s.streamChecks(frozen[:1], time.Second, s.expectAllowed, modeUnary, modeStream)
	s.runFor(1200 * time.Millisecond)
	if count := frozen[0].getStatus().ConfirmedCheckCount; s.options.ConfirmerCount > 0 && count < 80 {
		t.Errorf("%d of 100 checks were confirmed, expected at least 80", count)
	}
	s.network.intercept = func(path link, _ *wire.Envelope) bool {
		return slices.ContainsFunc(frozen, func(m *machine) bool { return m.name == path.from || m.name == path.to })
	}
	for _, m := range frozen {
		m.clockFaulty, m.process.paused = true, true
		m.stopTimebases()
	}
	frozenAt := s.now
	s.requireRevoke(writer, target)
	for _, m := range frozen {
		m.startTimebases()
		m.setWitnessFault(witness.Fault{Offset: frozenAt - s.now})
		m.process.resumeExecution()
	}
	s.streamChecks(frozen, time.Second, func(_ *machine, check protocol.Check) {
		if check.Err == nil && check.Decision.Reason == pb.Reason_ALLOWED {
			allowedCount++
		}
	}, modes...)
	s.runFor(2 * time.Second)
	return allowedCount
}

func TestUnnoticedFreezeWithoutVMClock(t *testing.T) {
	runWithEachProof(t, func(t *testing.T, s scenario, _ bool) {
		if count := countAllowsAfterAnUnnoticedFreeze(t, s, s.getMachines("c1")); count > 0 {
			t.Errorf("%d checks allowed the revoked grant", count)
		}
	})
}

func TestUnnoticedFreezeOfTwoMachinesOfASite(t *testing.T) {
	for name, testCase := range map[string]struct {
		confirmerCount int
		mode           checkMode
		isSafe         bool
	}{
		"quorum rounds":                   {0, modeUnary, true},
		"two confirmers":                  {2, modeUnary, true},
		"one confirmer, quorum":           {1, modeQuorum, true},
		"one confirmer, wrongly declared": {1, modeUnary, false},
	} {
		t.Run(name, func(t *testing.T) {
			options := getConfirmedOptions(testCase.confirmerCount)
			options.CheckReplicaCount = testCase.confirmerCount / 2
			s := newScenario(t, options)
			if count := countAllowsAfterAnUnnoticedFreeze(t, s, s.getMachines("a1", "a2"), testCase.mode); (count == 0) != testCase.isSafe {
				t.Errorf("%d checks allowed the revoked grant; safe is expected to be %v", count, testCase.isSafe)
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

func TestCheckProcessOfAPausedReplicaAnswersOnlyWithAProof(t *testing.T) {
	runWithEachProof(t, func(t *testing.T, s scenario, isConfirmed bool) {
		writer, paused := s.getMachine("a1"), s.getMachine("c1")
		target := s.requireGrant(writer, time.Hour)
		s.streamChecks([]*machine{paused}, 500*time.Millisecond, ignoreCheck, modeStream)
		s.runFor(500 * time.Millisecond)
		resume, allowCount := pauseReplicaAlone(paused), 0
		s.streamChecks([]*machine{paused}, 2500*time.Millisecond, func(m *machine, check protocol.Check) {
			if m.process.paused && check.Decision.Reason == pb.Reason_ALLOWED && check.Err == nil {
				allowCount++
			}
		}, modeStream)
		s.requireRevoke(writer, target)
		s.runFor(time.Second)
		resume()
		s.runFor(2 * time.Second)
		// A paused replica sends no quorum round.
		if allowCount > 0 != isConfirmed {
			t.Errorf("the check process allowed %d checks during the pause of its replica, expected any: %t", allowCount, isConfirmed)
		}
	})
}

func TestChecksWithoutALeaseDoNotAllocate(t *testing.T) {
	runWithEachProof(t, func(t *testing.T, s scenario, isConfirmed bool) {
		m := s.machines[0]
		newQuery := func(subject string) model.Query {
			return model.Query{Subject: subject, Action: action, Resource: "wiki"}
		}
		s.requireWrite(m, newGrantWrite(s.newOperationID(), newQuery("ALLOWED"), time.Hour))
		s.requireWrite(m, newGrantWrite(s.newOperationID(), newQuery("EXPIRED"), time.Second))
		s.requireRevoke(m, s.requireWrite(m, newGrantWrite(s.newOperationID(), newQuery("REVOKED"), time.Hour)).Grant)
		future := newGrantWrite(s.newOperationID(), newQuery("NOT_YET_VALID"), time.Hour)
		future.GetGrant().NotBefore = s.getTrueTime().Add(time.Minute).ToProto()
		s.requireWrite(m, future)
		s.runFor(2 * time.Second)

		// Each subject is the name of its expected reason. The 40 checks span several groups of lookups.
		var undecided []protocol.Check
		for _, reason := range []string{"ALLOWED", "EXPIRED", "REVOKED", "NOT_YET_VALID", "NO_GRANT"} {
			undecided = append(undecided, slices.Repeat([]protocol.Check{{Query: newQuery(reason)}}, 8)...)
		}
		p, checks := m.process, slices.Clone(undecided)
		arrived := protocol.CheckBatch{Caller: newCaller(adminSubject), Checks: checks}
		proven, attemptCount := arrived, 0
		p.runCall(&call{wait: &proven.Wait, attempt: func() bool {
			attemptCount++
			return attemptCount == 2 || p.node.TryChecks(&proven)
		}})
		s.runUntil(time.Second, func() bool { return attemptCount == 2 })
		allocationCount := testing.AllocsPerRun(100, func() {
			copy(checks, undecided)
			if first, second := arrived, proven; p.node.TryChecks(&first) || !p.node.TryChecks(&second) {
				t.Fatal("expected a decision only in the attempt after the wait")
			}
			p.node.ConfirmRequest()
		})
		if count := m.getStatus().ConfirmedCheckCount; allocationCount != 0 || count > 0 != isConfirmed {
			t.Errorf("%v allocations and %d confirmed checks, expected no allocation, and confirmations: %t", allocationCount, count, isConfirmed)
		}
		for _, check := range checks {
			if check.Err != nil || check.Decision.Reason.String() != check.Query.Subject {
				t.Errorf("reason = %v with error %v, expected %s", check.Decision.Reason, check.Err, check.Query.Subject)
			}
		}
	})
}

// With a site down, every interval counts the evidence that crosses the stalled link.
func TestNetworkStallMakesNoValidGrantUncertainWithoutVMClock(t *testing.T) {
	const maxLead, grantInterval, loadDuration = 100 * time.Millisecond, 50 * time.Millisecond, 4 * time.Second
	runWithEachProof(t, func(_ *testing.T, s scenario, _ bool) {
		survivors, loadStart := s.getMachines("a1", "a2", "c1"), s.now+3*time.Second
		for offset := time.Duration(0); offset < loadDuration; offset += grantInterval {
			query, delay := model.Query{Subject: fmt.Sprint("user:", int64(offset)), Action: action, Resource: "wiki"}, loadStart+offset-s.now
			write := newGrantWrite(s.newOperationID(), query, time.Hour)
			expiry := s.getTrueTime().Add(delay + 500*time.Millisecond)
			write.GetGrant().Ttl, write.GetGrant().ExpiresAt = nil, expiry.ToProto()
			s.clients.sendWrite(survivors[0], adminSubject, write, ignoreWrite)
			verify := func(check protocol.Check) {
				lead, remaining := check.Interval.Latest.Sub(s.getTrueTime()), expiry.Sub(s.getTrueTime())
				isUncertain := remaining > maxLead && check.Decision.Reason != pb.Reason_ALLOWED
				if check.Err == nil && (isUncertain || lead > maxLead) {
					s.recordFailure("a check answered %v %v before the expiry, with an upper bound %v ahead", check.Decision.Reason, remaining, lead)
				}
			}
			for age := time.Duration(0); age < 400*time.Millisecond; age += 40 * time.Millisecond {
				for _, m := range survivors {
					s.scheduleEvent(delay+age, func() { s.clients.sendCheck(m, query, modeStream, verify) })
				}
			}
		}
		s.runFor(time.Second)
		s.killReplicas("b1", "b2")
		s.runFor(loadStart - s.now)
		for range 3 {
			s.runFor(1015 * time.Millisecond)
			s.stallLinks(s.getMachine("c1"), 250*time.Millisecond)
		}
		s.runFor(2 * time.Second)
	})
}

// Delayed replies make the evidence from before a short freeze look more precise than that of a quorum round after it.
func TestRetainedEvidenceHidesNoFreezeFromAQuorumRound(t *testing.T) {
	const freezeDuration, replyDelay = 250 * time.Millisecond, 280 * time.Millisecond
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	frozen := s.getMachine("c1")
	s.requireGrant(frozen, time.Hour)
	s.runFor(time.Second)
	frozen.clockFaulty, frozen.process.paused = true, true
	frozen.stopTimebases()
	s.network.intercept = func(path link, _ *wire.Envelope) bool {
		if path.to == frozen.name {
			s.network.lastArrival[path] = s.now + replyDelay
		}
		return false
	}
	s.runFor(freezeDuration)
	frozen.startTimebases()
	frozen.setWitnessFault(witness.Fault{Offset: -freezeDuration})
	frozen.process.resumeExecution()
	answerCount := 0
	s.streamChecks([]*machine{frozen}, time.Second, func(_ *machine, check protocol.Check) {
		if check.Err == nil {
			answerCount++
		}
	}, modeUnary)
	s.runFor(2 * time.Second)
	if answerCount == 0 {
		t.Error("no check was answered, so no interval was verified")
	}
}
