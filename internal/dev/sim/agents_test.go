//go:build integration

package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/mirror"
	"polaris.example/grantd/internal/protocol/sublease"
	"polaris.example/grantd/internal/replica/witness"
)

// agentSeedCount is small because plain "go test" runs it. TestAgentSeedsReachEveryFaultAndCause runs more.
const agentSeedCount = 3

func TestSeedsWithAgents(t *testing.T) { printCounts(runSeeds(t, FirstAgentSeed, agentSeedCount)) }

// requireAgent starts an agent of the named parent, and waits until it answers locally.
func (s scenario) requireAgent(parent, pattern string) *agent {
	s.t.Helper()
	a := s.addAgent(parent[:1], pattern)
	a.connectToParent(s.getMachine(parent))
	s.requireSublease(a)
	return a
}

func (s scenario) requireSublease(a *agent) {
	s.t.Helper()
	if !s.runUntil(subleaseTimeout, a.hasSublease) {
		s.t.Fatalf("%s does not answer locally: %s", a.name, a.mirror.GetStatus().Cause)
	}
}

// expectLocalReason waits for the release to reach the agent.
func (s scenario) expectLocalReason(a *agent, expected pb.Reason) {
	s.t.Helper()
	s.requireSublease(a)
	s.runFor(200 * time.Millisecond)
	if decision, cause := a.checkLocally(productionQuery); decision.Reason != expected {
		s.t.Errorf("%s answered %v with the cause %q, expected %v", a.name, decision.Reason, cause, expected)
	}
}

func (s scenario) expectForward(a *agent, query model.Query, expected mirror.Cause) {
	s.t.Helper()
	if decision, cause := a.checkLocally(query); cause != expected {
		s.t.Errorf("%s answered %v with the cause %q, expected the cause %q", a.name, decision.Reason, cause, expected)
	}
}

// streamLocalChecks checks productionQuery at a every millisecond for duration.
func (s scenario) streamLocalChecks(a *agent, duration time.Duration) {
	for offset := time.Duration(0); offset < duration; offset += time.Millisecond {
		s.scheduleEvent(offset, func() { a.checkLocally(productionQuery) })
	}
}

// streamGrants grants another subject access through m every 5 ms for duration.
func (s scenario) streamGrants(m *machine, duration time.Duration) {
	query := model.Query{Subject: "user:bob", Action: action, Resource: productionQuery.Resource}
	for offset := time.Duration(0); offset < duration; offset += 5 * time.Millisecond {
		s.scheduleEvent(offset, func() {
			s.clients.sendWrite(m, adminSubject, newGrantWrite(s.newOperationID(), query, time.Hour), ignoreWrite)
		})
	}
}

func TestAgentsAnswerLocallyAndFollowEveryWrite(t *testing.T) {
	for _, mayFreeze := range []bool{false, true} {
		s := newScenario(t, Options{Seed: 1, MayFreeze: mayFreeze, HasVMClock: mayFreeze, CheckReplicaCount: 1})
		for _, parent := range []string{"a3", "b1", "c1"} {
			s.streamLocalChecks(s.requireAgent(parent, "db/**"), 8*time.Second)
		}
		s.streamChecks(s.machines, 8*time.Second, ignoreCheck)
		for _, m := range s.getMachines("a1", "b2", "c1") {
			created := s.requireGrant(m, time.Hour)
			s.expectLocalReason(s.agents[0], pb.Reason_ALLOWED)
			s.requireRevoke(m, created)
			s.expectLocalReason(s.agents[1], pb.Reason_REVOKED)
		}
		s.requireGrant(s.machines[0], time.Second)
		s.runFor(2 * time.Second)
		s.expectLocalReason(s.agents[2], pb.Reason_EXPIRED)
	}
}

func TestAgentForwardsChecksOutsideItsScope(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.requireGrant(s.machines[0], time.Hour)
	s.expectForward(s.requireAgent("a1", "queue/**"), productionQuery, mirror.CauseOutOfScope)
}

func TestFaultyAgentNeitherDelaysNorMissesARevoke(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a, writer := s.requireAgent("c1", "**"), s.getMachine("b1")
	measureRevoke := func(inject func()) time.Duration {
		created := s.requireGrant(writer, time.Hour)
		s.expectLocalReason(a, pb.Reason_ALLOWED)
		inject()
		s.streamLocalChecks(a, time.Second)
		start := s.now
		s.requireRevoke(writer, created)
		latency := s.now - start
		a.isPaused = false
		a.checkLocally(productionQuery)
		s.runFor(time.Second)
		a.isCutOff, a.extraDelay = false, 0
		a.startTimebases()
		a.startProcess()
		return latency
	}
	healthy := measureRevoke(func() {})
	for number, inject := range []func(){
		a.killProcess,
		func() { a.isPaused = true },
		func() { a.isCutOff = true },
		func() { a.extraDelay = 600 * time.Millisecond },
		func() { a.isPaused = true; a.setRate(&a.hostClock, 0) },
		func() { a.isPaused = true; a.setRate(&a.counter, 0) },
	} {
		if latency := measureRevoke(inject); latency > healthy+sublease.MaxDuration {
			t.Errorf("with fault %d of an agent, a revoke took %v of simulated time, and %v without", number, latency, healthy)
		}
	}
}

func TestLocalCheckHeldPastItsSubleaseIsForwarded(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a := s.requireAgent("a1", "**")
	s.requireGrant(s.machines[0], time.Second)
	s.expectLocalReason(a, pb.Reason_ALLOWED)
	a.clockPause = 2 * time.Second
	s.expectForward(a, productionQuery, mirror.CauseNoSublease)
}

// The parent's disk is slow, so its report is the last that a release needs.
func TestNoWriteIsReleasedDuringASublease(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	a := s.requireAgent("b2", "**")
	a.extraDelay, a.stream.parent.minTaskDelay = sublease.Interval, 60*time.Millisecond
	s.streamGrants(s.getMachine("b1"), 2*time.Second)
	s.streamLocalChecks(a, 2*time.Second)
	s.runFor(3 * time.Second)
	if count := s.counts["agent: answers NO_GRANT"]; count < 1000 {
		t.Errorf("the agent answered %d of 2000 checks, expected most", count)
	}
}

func TestParentReturnsItsLeaseAfterItsSubleases(t *testing.T) {
	endParentAfterAnOffer(t, func(m *machine) { m.process.postEvent(m.process.node.BeginStop) })
}

func TestLeaseOfACrashedParentOutlastsItsSubleases(t *testing.T) {
	endParentAfterAnOffer(t, (*machine).crashProcess)
}

// endParentAfterAnOffer first hangs the parent's disk, so that only its lease holds the release back.
func endParentAfterAnOffer(t *testing.T, endParent func(*machine)) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true, CheckReplicaCount: 1})
	parent := s.getMachine("a3")
	a := s.requireAgent(parent.name, "**")
	s.streamGrants(s.getMachine("b1"), time.Second)
	s.runFor(300 * time.Millisecond)
	parent.process.minTaskDelay = time.Hour
	s.runFor(200 * time.Millisecond)
	parent.process.postEvent(parent.process.offerSubleases)
	endParent(parent)
	s.runFor(sublease.Interval)
	if !a.hasSublease() {
		t.Error("the last sublease did not reach the agent")
	}
	s.runFor(time.Second)
}

// stopIsolatedParent stops the parent b2 until a revoke is acknowledged. When it runs again, it
// gets the agent's heartbeat and makes an offer before any timer or replica tells it of the gap.
func stopIsolatedParent(s scenario, stopClocks, startClocks func(*machine)) {
	parent, writer := s.getMachine("b2"), s.getMachine("b1")
	a, created := s.requireAgent(parent.name, "**"), s.requireGrant(writer, time.Hour)
	s.expectLocalReason(a, pb.Reason_ALLOWED)
	s.network.partitionMachines([]*machine{parent}, s.getOthers(parent))
	p := parent.process
	p.paused, a.isPaused = true, true
	stopClocks(parent)
	s.requireRevoke(writer, created)
	startClocks(parent)
	p.paused, a.isPaused = false, false
	_, heartbeat := a.mirror.StartStream()
	p.node.GetParent().ObserveHeartbeat(a.stream.subscription, heartbeat)
	p.postEvent(p.offerSubleases)
	s.streamLocalChecks(a, time.Second)
	s.runFor(time.Second)
}

// With some seeds the parent's clock evidence outlives the pause, so that only the end of its lease stops it.
func TestPausedParentGrantsNoSubleaseBeyondItsLease(t *testing.T) {
	for seed := range uint64(4) {
		stopIsolatedParent(newScenario(t, Options{Seed: seed}), func(*machine) {}, func(*machine) {})
	}
}

func TestFrozenParentGrantsNoUsableSublease(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, HasVMClock: true})
	stopIsolatedParent(s, (*machine).stopTimebases, (*machine).startTimebases)
}

func TestAgentResumesAtAnotherParentWithoutASnapshot(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	a, writer := s.requireAgent("a1", "**"), s.getMachine("b1")
	created := s.requireGrant(writer, time.Hour)
	s.expectLocalReason(a, pb.Reason_ALLOWED)
	s.streamLocalChecks(a, 3*time.Second)
	s.getMachine("a1").killProcess()
	s.requireRevoke(writer, created)
	s.expectLocalReason(a, pb.Reason_REVOKED)
	if count := s.counts["agent: gets a snapshot"]; count != 1 {
		t.Errorf("the agent got %d snapshots, expected only the first", count)
	}
}

func TestParentThatInstalledAnImageSendsASnapshot(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	parent, writer := s.getMachine("c1"), s.getMachine("b1")
	a, created := s.requireAgent(parent.name, "**"), s.requireGrant(writer, time.Hour)
	s.expectLocalReason(a, pb.Reason_ALLOWED)
	s.network.partitionMachines([]*machine{parent}, s.getOthers(parent))
	s.requireRevoke(writer, created)
	s.streamGrants(writer, 3*time.Second)
	s.runFor(5 * time.Second)
	s.network.healPartitions()
	s.expectLocalReason(a, pb.Reason_REVOKED)
	if s.counts["replica: received a transfer cause=catch-up content=image"] == 0 {
		t.Error("the parent caught up without an image")
	}
}

func TestSlowClockOfAParentBlocksNoWrite(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.requireAgent("c1", "**")
	s.getMachine("c1").setHostRate(0.0001)
	start := s.now
	s.requireGrant(s.getMachine("b1"), time.Hour)
	if latency := s.now - start; latency > time.Second {
		t.Errorf("the write took %v of simulated time, expected at most 1s", latency)
	}
}

func TestSuspendedAgentStopsAnsweringBeforeTheAcknowledgement(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	writer, a := s.getMachine("c1"), s.addAgent("c", "**")
	a.subject, a.stream = "service:gateway", nil
	s.runFor(2 * time.Second)
	s.expectForward(a, productionQuery, mirror.CauseNoSnapshot)
	role := &pb.RoleRequest{OperationId: s.newOperationID(), Subject: a.subject, Role: "admin"}
	s.requireWrite(writer, &pb.Write{Operation: &pb.Write_AddRole{AddRole: role}})
	s.expectLocalReason(a, pb.Reason_NO_GRANT)
	suspension := &pb.SuspensionRequest{OperationId: s.newOperationID(), Subject: a.subject}
	s.requireWrite(writer, &pb.Write{Operation: &pb.Write_SuspendSubject{SuspendSubject: suspension}})
	s.expectForward(a, productionQuery, mirror.CauseNoSublease)
}

func TestIdleAgentStopsItsSubleasesUntilTheNextCheck(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a := s.requireAgent("a1", "**")
	s.runFor(time.Minute + 2*time.Second)
	if a.stream.subscription.NeedsSublease() {
		t.Error("the parent still delays its reports for an idle agent")
	}
	s.requireGrant(s.machines[0], time.Hour)
	s.expectForward(a, productionQuery, mirror.CauseNoSublease)
	s.expectLocalReason(a, pb.Reason_ALLOWED)
	if count := s.counts["agent: gets a snapshot"]; count != 1 {
		t.Errorf("the agent got %d snapshots, expected only the first", count)
	}
}

// The history checker verifies the local answers of these tests.

// A check follows each update that has waited in the socket of a paused agent.
func TestBufferedSubleaseAllowsNoRevokedGrant(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a, target := s.requireAgent("c1", "**"), s.requireGrant(s.machines[0], time.Hour)
	s.expectLocalReason(a, pb.Reason_ALLOWED)
	a.isPaused = true
	s.requireRevoke(s.machines[0], target)
	buffered := a.stream.toAgent.deliveries
	if len(buffered) == 0 {
		t.Fatal("no update waits for the agent")
	}
	a.isPaused, a.stream = false, nil
	for _, update := range buffered {
		update.deliver()
		a.checkLocally(productionQuery)
	}
}

// Without a witness, the counter follows the host clock, so both timebases step back.
func TestStepBackOfAnAgentRevivesNoSublease(t *testing.T) {
	for name, isPaused := range map[string]bool{"to before the anchor, in a pause": true, "into the sublease, after a tick": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			a, target := s.requireAgent("c1", "**"), s.requireGrant(s.machines[0], time.Hour)
			s.expectLocalReason(a, pb.Reason_ALLOWED)
			cutOffAt := s.now
			a.isCutOff, a.isPaused = true, isPaused
			s.requireRevoke(s.machines[0], target)
			step := cutOffAt - s.now
			if isPaused {
				a.isPaused, step = false, step-time.Second
			}
			a.hostClock.BaseValue += step
			a.counter.BaseValue += step
			if decision, cause := a.checkLocally(productionQuery); cause == mirror.CauseNone {
				t.Errorf("the agent answered %v, expected that it forwards the check", decision.Reason)
			}
		})
	}
}

var agentJitter = flag.Duration("agent-jitter", 0, "the most that the network adds to a message in TestDeadAgentsAddNothingToAWrite")

// measureWrites returns the p99 of 200 writes a second, in simulated time, and logs the share of local answers at the first agent.
func measureWrites(s scenario, name string) time.Duration {
	const duration = 4 * time.Second
	var latencies []time.Duration
	for offset := time.Duration(0); offset < duration; offset += 5 * time.Millisecond {
		s.scheduleEvent(offset, func() {
			start, query := s.now, model.Query{Subject: fmt.Sprint("user:", s.now), Action: action, Resource: "db/other"}
			write := newGrantWrite(s.newOperationID(), query, time.Hour)
			s.clients.sendWrite(s.drawMachine(), adminSubject, write, func(*pb.WriteResult, *apierror.Error) {
				latencies = append(latencies, s.now-start)
			})
		})
	}
	previousCount := s.counts["agent: answers NO_GRANT"]
	if len(s.agents) > 0 {
		s.streamLocalChecks(s.agents[0], duration)
	}
	s.runFor(duration + time.Second)
	slices.Sort(latencies)
	p99 := latencies[len(latencies)*99/100]
	s.t.Logf("%s: write p50 %v, p99 %v; %d of %d checks local", name, latencies[len(latencies)/2], p99,
		s.counts["agent: answers NO_GRANT"]-previousCount, duration.Milliseconds())
	return p99
}

func TestDeadAgentsAddNothingToAWrite(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	withoutAgents := measureWrites(s, "no agents")
	for _, m := range slices.Concat(s.machines, s.machines) {
		s.requireAgent(m.name, "**").extraDelay = *agentJitter
	}
	s.runFor(2 * time.Second)
	withAgents := measureWrites(s, "healthy agents")
	for number, a := range s.agents[1:5] {
		s.scheduleEvent(time.Duration(number)*time.Second, func() { a.isPaused = true })
	}
	if worst := max(withAgents, measureWrites(s, "an agent stops each second")); worst > withoutAgents+sublease.MaxDuration+sublease.Interval {
		t.Errorf("the write p99 is %v with agents and %v without, expected a difference of about %v", worst, withoutAgents, sublease.MaxDuration)
	}
}

// The grantors count ticks in place of their counters, so the phase of the crash within a tick decides how early a lease could end.
func TestLeaseOutlastsItsSubleasesAtGrantorsThatCountTicks(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		for phase := time.Duration(0); phase < protocol.TickInterval; phase += 5 * time.Millisecond {
			t.Run(fmt.Sprint(phase), func(t *testing.T) {
				s := newScenario(t, Options{Seed: seed, RetainLog: true, CheckReplicaCount: 1})
				parent, grantor, leader := s.getMachine("a3"), s.getMachine("a2"), s.getLeader()
				s.requireAgent(parent.name, "**")
				// Two voters honor no lease of the parent, so the first grantor to end its lease releases a write.
				s.network.partitionMachines([]*machine{parent}, s.getOthers(parent, grantor, leader, s.getMachine("a1")))
				s.runFor(time.Second + phase)
				grantor.clockFaulty = true
				grantor.setWitnessFault(witness.Fault{Mode: witness.ModeFrozen})
				grantor.setHostRate(100)
				parent.process.minTaskDelay = time.Hour
				s.streamGrants(leader, 300*time.Millisecond)
				s.runFor(200 * time.Millisecond)

				ended := parent.process
				ended.postEvent(ended.offerSubleases)
				parent.killProcess()
				grantor.process.postEvent(func() { grantor.process.node.ObserveExit(ended.exitNotice) })
				s.runFor(time.Second)
			})
		}
	})
}
