package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/apierror"
	"polaris.example/grantd/internal/grant"
	"polaris.example/grantd/internal/replica"
	"polaris.example/grantd/internal/witness"
)

const (
	faultPhaseDuration = 12 * time.Second
	maxFaultDuration   = 3 * time.Second
	// recoveryTimeout covers a cold start or several rejoins after the last repair.
	recoveryTimeout = 15 * time.Second
	// failoverTimeout covers the expiry of leases and evidence, and a few split votes.
	failoverTimeout = 4 * time.Second
)

// Run simulates the cluster, workload and faults that seed selects, and returns every violation.
func Run(seed uint64, trace io.Writer) (Counts, error) {
	shape := rand.New(rand.NewPCG(seed, 1))
	c := newCluster(Options{
		Seed:              seed,
		MayFreeze:         shape.IntN(3) == 0,
		DisableLeases:     shape.IntN(20) == 0,
		CheckReplicaCount: max(0, shape.IntN(6)-3),
		RetainLog:         shape.IntN(4) == 0,
		Trace:             trace,
	})
	// Some runs inject faults into the first boot.
	if !c.drawChance(0.1) {
		c.waitUntilReady(c.machines)
	}
	load := startWorkload(c)
	c.runFaultPhase()
	if c.waitUntilReady(c.machines) {
		healthy := c.breakTwoVoters()
		c.runFor(failoverTimeout)
		c.verifyService(healthy)
		load.finish(healthy[0])
	}
	load.stopped = true
	c.waitForCalls()
	return c.counts, c.judge()
}

// runFaultPhase injects faults from a random subset of the kinds, so that rare
// combinations are frequent in some runs, and returns once all are repaired.
func (c *cluster) runFaultPhase() {
	share := drawElement(c, []float64{0.15, 0.3, 1})
	enabled := slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return !c.drawChance(share) })
	meanGap := drawElement(c, []time.Duration{150 * time.Millisecond, 500 * time.Millisecond, 1200 * time.Millisecond})
	c.clients.pauseRate = drawElement(c, []float64{0, 0.002})
	for end := c.now + faultPhaseDuration; c.now < end; c.runFor(c.drawDuration(0, 2*meanGap)) {
		if len(enabled) > 0 {
			c.injectFault(drawElement(c, enabled), c.drawTarget())
		}
	}
	c.clients.pauseRate = 0
	c.runUntil(maxFaultDuration, func() bool { return c.activeFaultCount == 0 })
	// Some repairs complete over the following second.
	c.runFor(time.Second)
	for _, m := range c.machines {
		m.startProcess()
	}
}

// drawTarget prefers the leader and recovering replicas, where faults do the most harm.
func (c *cluster) drawTarget() *machine {
	for _, m := range c.machines {
		status := m.getStatus()
		if status != nil && (status.Leader == m.name || !status.Ready) && c.drawChance(0.2) {
			return m
		}
	}
	return drawElement(c, c.machines)
}

func (c *cluster) injectFault(kind fault, m *machine) {
	repair := kind.inject(m)
	if repair == nil {
		return
	}
	c.record("fault: "+kind.name, m.name)
	c.activeFaultCount++
	duration := c.drawDuration(0, drawElement(c, []time.Duration{maxFaultDuration / 20, maxFaultDuration / 3, maxFaultDuration}))
	c.schedule(duration, func() {
		if c.options.Trace != nil {
			c.record("repair: "+kind.name, m.name)
		}
		repair()
		c.activeFaultCount--
	})
}

// waitUntilReady fails the run unless all of machines can decide checks within recoveryTimeout.
func (c *cluster) waitUntilReady(machines []*machine) bool {
	isUnready := func(m *machine) bool { return !m.isReady() }
	if c.runUntil(recoveryTimeout, func() bool { return !slices.ContainsFunc(machines, isUnready) }) {
		return true
	}
	for _, m := range machines {
		if status := m.getStatus(); isUnready(m) {
			c.fail("%s is not ready: %s, %s, waiting for %s", m.name, status.GetError().GetReason(), status.GetPhase(), status.GetWaitingFor())
		}
	}
	return false
}

// breakTwoVoters makes two voters faulty for good, and returns the other machines.
func (c *cluster) breakTwoVoters() []*machine {
	// The evidence of the last repaired witness must be dead, and the last swap released.
	c.runFor(evidenceLifetime)
	healthy := slices.Clone(c.machines)
	for index := range maxFaultyCount {
		m := healthy[c.random.IntN(voterCount-index)]
		healthy = slices.DeleteFunc(healthy, func(other *machine) bool { return other == m })
		kind := c.random.IntN(5)
		c.record("permanent fault", m.name, kind)
		switch kind {
		case 0:
			m.killProcess()
		case 1:
			m.process.paused = true
		case 2:
			c.network.partition([]*machine{m}, c.machines)
		case 3:
			m.clockFaulty = true
			m.setWitnessFault(witness.Fault{Offset: drawOffset(c)})
		default:
			m.setWitnessFault(witness.Fault{Mode: witness.ModeSilent})
		}
	}
	return healthy
}

// verifyService fails the run unless each of healthy grants, allows, revokes and refuses at the first attempt.
func (c *cluster) verifyService(healthy []*machine) {
	for index, m := range healthy {
		query := grant.Query{Subject: "user:probe-" + m.name, Action: action, Resource: c.newOperationID()}
		checker := healthy[(index+1)%len(healthy)]
		granted, failure := c.writeAndWait(m, newGrantWrite(c.newOperationID(), query, time.Minute))
		if failure == nil {
			c.expectReason(checker, query, pb.Reason_ALLOWED)
			_, failure = c.writeAndWait(m, newRevokeWrite(c.newOperationID(), granted.Grant.GrantId))
		}
		if failure != nil {
			c.fail("a write through the healthy %s failed: %v", m.name, failure)
			return
		}
		c.expectReason(checker, query, pb.Reason_REVOKED)
	}
}

func (c *cluster) expectReason(m *machine, query grant.Query, expected pb.Reason) {
	check := c.checkAndWait(m, query, checkMode(c.random.IntN(int(checkModeCount))))
	if check.Err != nil || check.Decision.Reason != expected {
		c.fail("a check at %s returned %v with error %v, expected %v", m.name, check.Decision.Reason, check.Err, expected)
	}
}

func (c *cluster) writeAndWait(m *machine, request *pb.Write) (result *pb.WriteResult, failure *apierror.Error) {
	c.clients.write(m, adminSubject, request, func(value *pb.WriteResult, err *apierror.Error) { result, failure = value, err })
	c.runUntil(2*callTimeout, func() bool { return result != nil || failure != nil })
	return result, failure
}

func (c *cluster) checkAndWait(m *machine, query grant.Query, mode checkMode) (result replica.Check) {
	finished := false
	c.clients.check(m, query, mode, func(check replica.Check) { result, finished = check, true })
	c.runUntil(2*callTimeout, func() bool { return finished })
	return result
}

// waitForCalls completes the history. It stops the replicas first, so that the timeouts cost no simulation.
func (c *cluster) waitForCalls() {
	c.runFor(300 * time.Millisecond)
	for _, m := range c.listAllMachines() {
		m.killProcess()
	}
	c.runUntil(2*callTimeout, func() bool { return c.clients.pendingCount == 0 })
}
