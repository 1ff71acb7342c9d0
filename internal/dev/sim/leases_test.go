package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/wire"
)

// These scenarios aim at one rule of package lease each. The history verifies them.

// revokeBehindPartition isolates holder while its lease runs, revokes target
// through the leader, and checks at both for as long as the lease could last.
func (s scenario) revokeBehindPartition(holder *machine, target *pb.Grant) {
	leader := s.getLeader()
	s.network.partitionMachines([]*machine{holder}, s.machines)
	s.streamChecks([]*machine{holder, leader}, 1500*time.Millisecond, ignoreCheck, modeUnary)
	s.requireRevoke(leader, target)
	s.runFor(1500 * time.Millisecond)
	s.expectReasonAt([]*machine{leader}, pb.Reason_REVOKED)
}

func restartProcesses(machines ...*machine) {
	for _, m := range machines {
		m.killProcess()
		m.startProcess()
	}
}

func TestRevokeIsInvisibleWhileAnIsolatedHolderHasALease(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.revokeBehindPartition(s.getMachine("a1"), s.requireGrant(s.getLeader(), time.Hour))
}

func TestRestartedGrantorsHonorForgottenLeases(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	holder, leader := s.getMachine("a1"), s.getLeader()
	target := s.requireGrant(leader, time.Hour)
	// By then the revoke is in the grantors' logs.
	s.scheduleEvent(60*time.Millisecond, func() { restartProcesses(s.getOthers(holder, leader)...) })
	s.revokeBehindPartition(holder, target)
}

func TestDelayedReturnCancelsNoLaterLease(t *testing.T) {
	for name, causeReturn := range map[string]func(scenario, *machine){
		"same process": func(_ scenario, m *machine) { m.restartWitness() },
		// The new process numbers its rounds from 1, below the round in the return.
		"previous process": func(s scenario, m *machine) { s.scheduleEvent(200*time.Millisecond, stopGracefully(m)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			holder, target := s.getMachine("a1"), s.requireGrant(s.getLeader(), time.Hour)
			var deliveries []func()
			s.network.intercept = func(path link, envelope *wire.Envelope) bool {
				if envelope.GetLeaseReturn() == nil {
					return false
				}
				grantor := s.getMachine(path.to).process
				deliveries = append(deliveries, func() { grantor.postEvent(func() { grantor.node.Receive(path.from, envelope) }) })
				return true
			}
			causeReturn(s, holder)
			s.runFor(2 * time.Second)
			if len(deliveries) < voterCount-1 {
				t.Fatalf("intercepted %d lease returns, expected %d", len(deliveries), voterCount-1)
			}
			for _, deliver := range deliveries {
				// By then the holder's last requests have arrived.
				s.scheduleEvent(45*time.Millisecond, deliver)
			}
			s.revokeBehindPartition(holder, target)
		})
	}
}

// The holder exchanges lease messages and clock evidence, but receives no entries.
func TestHolderWithoutTheLogAnswersNothingStale(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	holder, leader := s.getMachine("a1"), s.getLeader()
	target := s.requireGrant(leader, time.Hour)
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		return path.to == holder.name && envelope.GetRaft() != nil
	}
	s.requireRevoke(leader, target)
	s.streamChecks([]*machine{holder}, 3*time.Second, ignoreCheck)
	s.runFor(time.Second)
	// These grantors forget what they have cleared.
	restartProcesses(s.getOthers(holder, leader)...)
	s.runFor(2 * time.Second)
}

// The revoke waits for no lease, so the checks arrive before the replica can notice its lag. Only the barriers stop them.
func TestBarriersStopAReplicaThatHasJustFallenBehind(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, DisableLeases: true})
	lagging, leader := s.getMachine("a1"), s.getLeader()
	target := s.requireGrant(leader, time.Hour)
	s.runFor(100 * time.Millisecond)
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		return path.to == lagging.name && envelope.GetRaft() != nil
	}
	s.streamChecks([]*machine{lagging}, time.Second, ignoreCheck)
	s.requireRevoke(leader, target)
	s.runFor(time.Second)
}

// A paused replica counts no ticks, so only its clocks and its rounds can tell it that it is behind.
func TestPausedReplicaAnswersNothingStale(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for name, testCase := range map[string]struct {
		options  Options
		isLeader bool
		hostRate float64
	}{
		"leader":            {isLeader: true, hostRate: 1},
		"frozen host clock": {hostRate: 0},
		"without leases":    {options: Options{DisableLeases: true}, hostRate: 1},
	} {
		// The pause starts at each phase of a lease round.
		for phase := time.Duration(0); phase < 50*time.Millisecond; phase += 10 * time.Millisecond {
			t.Run(fmt.Sprint(name, "/", phase), func(t *testing.T) {
				s := newScenario(t, testCase.options)
				writer, paused := s.getMachine("a1"), s.getLeader()
				if !testCase.isLeader {
					paused = s.getOthers(s.getMachine("a1"), s.getMachine("a2"), paused)[0]
				}
				target := s.requireGrant(writer, time.Hour)
				s.runFor(100*time.Millisecond + phase)
				paused.process.paused = true
				paused.setHostRate(testCase.hostRate)
				s.network.partitionMachines([]*machine{paused}, s.machines)
				s.requireRevoke(writer, target)
				// These calls run before the replica's next tick.
				s.runFor(time.Millisecond)
				backlog := paused.process.backlog
				paused.process.paused, paused.process.backlog = false, nil
				s.clients.readGrant(paused, target.GrantId, func(bool) {})
				for mode := range checkModeCount {
					s.clients.sendCheck(paused, productionQuery, mode, ignoreResult)
				}
				s.runFor(time.Millisecond)
				paused.process.backlog = backlog
				paused.process.resumeExecution()
				s.runFor(time.Second)
			})
		}
	}
}

// The checks arrive at a replica that lacks the revoke, and it catches up while they are paused or wait.
func TestCheckAnswersFromTheStateThatItsRoundProved(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, Options{Seed: seed, DisableLeases: true})
			lagging, leader := s.getMachine("c1"), s.getLeader()
			target := s.requireGrant(leader, time.Hour)
			s.runFor(100 * time.Millisecond)
			s.network.partitionMachines([]*machine{lagging}, s.machines)
			s.requireRevoke(leader, target)
			s.network.healPartitions()
			s.clients.pauseRate = 1
			s.streamChecks([]*machine{lagging}, 50*time.Millisecond, ignoreCheck)
			s.runFor(time.Millisecond)
			s.clients.pauseRate = 0
			s.runFor(time.Second)
		})
	}
}

func TestDelayedExitNoticeEndsNoLaterLease(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	holder, target := s.getMachine("a1"), s.requireGrant(s.getLeader(), time.Hour)
	previous := holder.process
	restartProcesses(holder)
	s.runFor(2 * time.Second)
	previous.sendExitNotice()
	s.revokeBehindPartition(holder, target)
}

// A paused voter receives the notices of both incarnations from each other voter, and so sees them alternate.
func TestExitNoticesOfTwoCrashesAreForwardedOnce(t *testing.T) {
	const crashCount = 2
	const maxForwardedCount = crashCount * (voterCount - 1) * (voterCount - 2)
	s := newScenario(t, Options{Seed: 1})
	paused, crashing := s.getMachine("a1").process, s.getMachine("c1")
	var forwardedCount int
	var delayed []func()
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if envelope.GetExitNotice() == nil {
			return false
		}
		// A process that resumes reads one connection after another.
		if forwardedCount++; path == (link{"b1", "a1"}) && paused.paused {
			delayed = append(delayed, func() { paused.node.Receive(path.from, envelope) })
			return true
		}
		return forwardedCount > 100*maxForwardedCount
	}
	paused.paused = true
	for range crashCount {
		crashing.crashProcess()
		crashing.startProcess()
		s.runFor(time.Second)
	}
	paused.backlog = append(paused.backlog, delayed...)
	paused.resumeExecution()
	s.runFor(2 * time.Second)
	if forwardedCount == 0 || forwardedCount > maxForwardedCount {
		t.Errorf("the voters forwarded %d exit notices, expected 1 to %d", forwardedCount, maxForwardedCount)
	}
	s.requireReady(s.machines...)
}

// The commit index is saved only with the next entry, so these grantors restart below what they promised.
func TestRestartedGrantorsCoverAnEntryThatTheyHaveNotReapplied(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newScenario(t, Options{Seed: seed, DisableLeases: true, RetainLog: true})
		holder, leader := s.getMachine("a1"), s.getLeader()
		target := s.requireGrant(leader, time.Hour)
		s.runFor(100 * time.Millisecond)
		s.network.partitionMachines([]*machine{holder}, s.machines)
		s.requireRevoke(leader, target)
		leader.killProcess()
		restartProcesses(s.getOthers(holder, leader)...)
		s.network.healPartitions()
		s.streamChecks([]*machine{holder}, 3*time.Second, ignoreCheck)
		s.runFor(3 * time.Second)
	})
}

// The holder has applied the revoke and holds its report back, because it alone does not learn that c1 has exited.
func TestHeldReportKeepsARevokeUnreleased(t *testing.T) {
	revokeDuringHeldReport(t, false)
}

// Without lease replies, the holder receives no barrier from its peers that would make it read at the revoke's index.
func TestHeldReportKeepsARevokeUnreleasedWithoutLeaseReplies(t *testing.T) {
	revokeDuringHeldReport(t, true)
}

func revokeDuringHeldReport(t *testing.T, dropsLeaseReplies bool) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, HasVMClock: true})
	holder, leader, dead := s.getMachine("a1"), s.getLeader(), s.getMachine("c1").process
	target := s.requireGrant(leader, time.Hour)
	s.streamChecks([]*machine{holder}, 2*time.Second, ignoreCheck, modeStream)
	dead.killProcess()
	s.runFor(250 * time.Millisecond)
	if dropsLeaseReplies {
		s.network.intercept = func(path link, envelope *wire.Envelope) bool {
			return path.to == holder.name && envelope.GetLeaseReply() != nil
		}
	}
	s.scheduleEvent(150*time.Millisecond, func() {
		s.network.partitionMachines([]*machine{holder}, s.machines)
		dead.sendExitNotice()
	})
	s.requireRevoke(leader, target)
	s.runFor(time.Second)
}

func TestChecksUnderALeaseDoNotAllocate(t *testing.T) {
	for _, mayFreeze := range []bool{false, true} {
		t.Run(fmt.Sprint("MayFreeze=", mayFreeze), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: mayFreeze, HasVMClock: mayFreeze})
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

			// A caller timebase is usable once a round has followed its first stamp.
			node, timebase := m.process.node, &clock.CallerTimebase{}
			for range 20 {
				node.ObserveCaller(timebase, int64(s.now))
				s.runFor(100 * time.Millisecond)
			}

			// Each subject is the name of its expected reason. The 40 checks span several groups of lookups.
			var undecided []protocol.Check
			for _, reason := range []pb.Reason{
				pb.Reason_ALLOWED, pb.Reason_EXPIRED, pb.Reason_REVOKED, pb.Reason_NOT_YET_VALID, pb.Reason_NO_GRANT,
			} {
				undecided = append(undecided, slices.Repeat([]protocol.Check{{Query: newQuery(reason.String())}}, 8)...)
			}
			caller, checks := newCaller(adminSubject), slices.Clone(undecided)
			allocationCount := testing.AllocsPerRun(100, func() {
				copy(checks, undecided)
				batch := protocol.CheckBatch{Caller: caller, Checks: checks}
				if mayFreeze {
					batch.Stamp = node.ObserveCaller(timebase, int64(s.now))
				}
				// No simulated time passes, so only a lease can decide the checks.
				if !node.TryChecks(&batch) {
					t.Fatal("TryChecks = false, expected a decision under the lease")
				}
			})
			if allocationCount != 0 {
				t.Errorf("TryChecks made %v allocations, expected 0", allocationCount)
			}
			for _, check := range checks {
				if check.Err != nil || check.Decision.Reason.String() != check.Query.Subject {
					t.Errorf("reason = %v with error %v, expected %s", check.Decision.Reason, check.Err, check.Query.Subject)
				}
			}
		})
	}
}

// addRevokedDelegations makes the first check of productionQuery at each replica expensive.
func (s scenario) addRevokedDelegations(m *machine) {
	parentWrite := newGrantWrite(
		s.newOperationID(),
		model.Query{Subject: adminSubject, Action: action, Resource: productionQuery.Resource},
		time.Hour,
	)
	parentWrite.GetGrant().DelegationDepth = 1
	parent := s.requireWrite(m, parentWrite).Grant
	var writes []*pb.Write
	for range 4 * index.StepsPerSlice {
		writes = append(writes, &pb.Write{Operation: &pb.Write_Delegate{Delegate: &pb.DelegateRequest{
			OperationId: s.newOperationID(), ParentGrantId: parent.GrantId, Subject: productionQuery.Subject,
			Actions: []string{action}, Resource: productionQuery.Resource, Ttl: durationpb.New(time.Minute),
		}}})
	}
	isAcknowledged := false
	m.process.node.Submit(
		newCaller(adminSubject),
		writes,
		func(_ []*pb.WriteResult, failure *apierror.Error) { isAcknowledged = failure == nil },
	)
	if !s.runUntil(10*time.Second, func() bool { return isAcknowledged }) {
		s.t.Fatal("the delegations were not acknowledged")
	}
	s.requireRevoke(m, parent)
}

func TestExpensiveCheckOutlastsItsLease(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	const searchDuration = 3 * time.Second
	for name, test := range map[string]struct {
		ttl        time.Duration
		isIsolated bool
		expected   pb.Reason
	}{
		"the grant stays valid":  {ttl: time.Hour, expected: pb.Reason_ALLOWED},
		"the grant expires":      {ttl: searchDuration - time.Second, expected: pb.Reason_EXPIRED},
		"the replica is cut off": {ttl: searchDuration - time.Second, isIsolated: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, RetainLog: true})
			m := s.getMachine("c1")
			s.addRevokedDelegations(m)
			s.requireGrant(m, test.ttl)
			s.runFor(500 * time.Millisecond)
			batch := &protocol.CheckBatch{Caller: newCaller(adminSubject), Checks: []protocol.Check{{Query: productionQuery}}}
			if m.process.node.TryChecks(batch) || !batch.Wait.IsExpensive() {
				t.Fatalf("the first attempt gave %+v, expected it to exceed the budget", batch.Checks[0])
			}

			if test.isIsolated {
				s.isolateNodes(m.name)
			}
			remainingDuration := searchDuration
			batch.Yield = func() bool {
				s.runFor(remainingDuration)
				remainingDuration = 0
				return true
			}
			// Only a decision that the time has outdated needs a second search.
			if !m.process.node.TryChecks(batch) && test.expected == pb.Reason_EXPIRED {
				m.process.node.TryChecks(batch)
			}
			if check := batch.Checks[0]; !check.Decided || check.Decision.Reason != test.expected || (check.Err != nil) != test.isIsolated {
				t.Errorf("the expensive check gave %+v, expected %s", check, test.expected)
			}
			if count := m.getStatus().QuorumCheckCount; count != 0 {
				t.Errorf("quorum_check_count is %d, expected 0 for a check that began under a lease", count)
			}
		})
	}
}
