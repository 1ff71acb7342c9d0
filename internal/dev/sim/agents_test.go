//go:build integration

package sim

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/mirror"
	"polaris.example/grantd/internal/protocol/sublease"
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
