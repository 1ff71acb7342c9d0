package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
)

const (
	faultPhaseDuration = 12 * time.Second
	maxFaultDuration   = 3 * time.Second
	// recoveryTimeout covers a cold start or several rejoins after the last repair.
	recoveryTimeout = 15 * time.Second
	// failoverTimeout covers the expiry of leases and evidence, and a few split votes.
	failoverTimeout = 4 * time.Second
	// placementTimeout covers a handover by a leader that cannot reach every voter.
	placementTimeout = 7 * time.Second
)

// Run simulates the cluster, workload and faults that seed selects, and returns every violation.
func Run(seed uint64, trace io.Writer) (Counts, error) { return runWithWorkloads(seed, trace) }

func runWithWorkloads(seed uint64, trace io.Writer, addedWorkloads ...func(*workload)) (Counts, error) {
	return runCluster(drawOptions(seed, trace), addedWorkloads...)
}

func drawOptions(seed uint64, trace io.Writer) Options {
	shape := rand.New(rand.NewPCG(seed, 1))
	options := Options{
		Seed:                seed,
		MayFreeze:           shape.IntN(3) == 0,
		DisableLeases:       shape.IntN(20) == 0,
		CheckReplicaCount:   max(0, shape.IntN(7)-3),
		RetainLog:           shape.IntN(4) == 0,
		MarkBeyondRestore:   shape.IntN(4) == 0,
		MaxFloorAge:         time.Duration(shape.IntN(2)) * shortFloorAge,
		MayRestoreSnapshots: seed >= firstExtendedSeed && shape.IntN(2) == 0,
		RoundTrips:          drawRoundTrips(seed),
		Trace:               trace,
	}
	if seed >= FirstSixVoterSeed {
		return drawSixVoterOptions(options, shape)
	}
	return options
}

// drawRoundTrips gives distant sites to the billion seeds from 5,000,000,000, and to those from 9,000,000,000.
func drawRoundTrips(seed uint64) RoundTrips {
	if billion := seed / 1_000_000_000; billion != 5 && billion != 9 {
		return polarisRoundTrips
	}
	choices := []RoundTrips{globalRoundTrips, globalRoundTrips, remoteSiteRoundTrips, maxRoundTrips}
	return choices[rand.New(rand.NewPCG(seed, 9_000_000_000)).IntN(len(choices))]
}

func runCluster(options Options, addedWorkloads ...func(*workload)) (Counts, error) {
	c := newCluster(options)
	c.runOperator()
	if options.Seed >= FirstAgentSeed {
		c.addRandomAgents()
	}
	isConfined := c.drawChance(0.2) && !options.StartsWithFiveVoters
	// Some runs inject faults into the first boot.
	if isConfined || !c.drawChance(0.1) {
		c.waitUntilReady(c.machines)
	}
	load := startWorkload(c)
	for _, startAdded := range addedWorkloads {
		startAdded(load)
	}
	var faultyIndexes []int
	if isConfined {
		faultyIndexes = c.runConfinedPhase()
	} else if c.runFaultPhase(); c.waitUntilReady(c.machines) {
		// The evidence of the last repaired witness must be dead, and the last swap released.
		c.runFor(evidenceLifetime)
		c.waitForSubleases()
		faultyIndexes = c.drawFaultyVoters()
	}
	if faultyIndexes != nil {
		healthy := c.breakVoters(faultyIndexes)
		c.verifyService(healthy)
		if options.Seed >= FirstSixVoterSeed && c.drawChance(0.5) {
			healthy = c.verifyThirdFault(healthy)
		}
		load.finishLoad(healthy[0])
	}
	load.stopped = true
	c.waitForCalls()
	c.verifyImageDetections()
	return c.counts, c.verifyRun()
}

// verifyImageDetections fails the run if a node marked its disk as old for a memory image, although no node ran on two machines.
func (c *cluster) verifyImageDetections() {
	var hasDetection, hasSecondMachine bool
	for name := range c.counts {
		hasDetection = hasDetection || strings.HasSuffix(name, "the machine has resumed from a memory image")
		hasSecondMachine = hasSecondMachine || strings.Contains(name, "fault: memory image") || strings.Contains(name, "fault: stale process")
	}
	if hasDetection && !hasSecondMachine {
		c.recordFailure("a node detected a memory image, but the run has none")
	}
}

// injectFaults injects faults from a random subset of kinds, so that rare combinations are frequent in some runs.
func (c *cluster) injectFaults(kinds []fault, drawTarget func() *machine) {
	share := drawElement(c, []float64{0.15, 0.3, 1})
	enabled := slices.DeleteFunc(slices.Clone(kinds), func(fault) bool { return !c.drawChance(share) })
	meanGap := drawElement(c, []time.Duration{150 * time.Millisecond, 500 * time.Millisecond, 1200 * time.Millisecond})
	c.clients.pauseRate = drawElement(c, []float64{0, 0.002})
	for end := c.now + faultPhaseDuration; c.now < end; {
		c.runFor(c.drawDuration(0, 2*meanGap))
		c.drawMachine().backUpDisk()
		if len(enabled) > 0 {
			c.injectFault(drawElement(c, enabled), drawTarget())
		}
		if len(c.agents) > 0 && c.drawChance(0.3) {
			c.injectFault(drawElement(c, agentFaults), c.drawMachine())
		}
	}
	c.clients.pauseRate = 0
}

// runFaultPhase injects faults anywhere, and returns once all are repaired.
func (c *cluster) runFaultPhase() {
	kinds := slices.Concat(nodeFaults, clusterFaults)
	if c.options.Seed >= firstExtendedSeed {
		kinds = append(kinds, extendedFaults...)
	}
	if c.options.Seed >= FirstSixVoterSeed {
		c.scheduleMembershipChanges()
	}
	c.injectFaults(kinds, c.drawTarget)
	c.waitForRepairs()
	if c.options.StartsWithFiveVoters {
		c.waitForMemberCount(c.machines, model.MaxVoterCount, recoveryTimeout)
	}
}

func (c *cluster) waitForRepairs() {
	c.runUntil(minImageAge+3*maxFaultDuration, func() bool { return c.activeFaultCount == 0 })
	// Some clock repairs complete over the following second.
	c.runFor(time.Second)
	for _, m := range c.machines {
		m.startProcess()
	}
}

// runConfinedPhase injects faults into two voters only, and leaves the last
// ones unrepaired, also in the middle of a rejoin. It returns the two indexes.
func (c *cluster) runConfinedPhase() []int {
	faultyIndexes := c.drawFaultyVoters()
	c.injectFaults(nodeFaults, func() *machine { return c.machines[drawElement(c, faultyIndexes)] })
	c.repairsCancelled = true
	if c.activeFaultCount > 0 {
		c.recordEvent("path: service required without any repair")
	}
	return faultyIndexes
}

// drawFaultyVoters returns the indexes of two voters. It prefers the leader.
func (c *cluster) drawFaultyVoters() []int {
	indexes := c.random.Perm(c.options.VoterCount)
	if leader := slices.IndexFunc(c.machines, (*machine).isLeader); leader >= 0 && c.drawChance(0.5) {
		position := slices.Index(indexes, leader)
		indexes[0], indexes[position] = leader, indexes[0]
	}
	return indexes[:maxFaultyCount]
}

// drawTarget prefers the leader and recovering replicas, where faults do the most harm.
func (c *cluster) drawTarget() *machine {
	for _, m := range c.machines {
		if m.process != nil && (m.isLeader() || !m.isReady()) && c.drawChance(0.2) {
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
	c.recordEvent("fault: "+kind.name, m.name)
	duration := c.drawDuration(0, drawElement(c, []time.Duration{maxFaultDuration / 20, maxFaultDuration / 3, maxFaultDuration}))
	c.scheduleFaultStep(duration, func() {
		if c.options.Trace != nil {
			c.recordEvent("repair: "+kind.name, m.name)
		}
		repair()
	})
}

// scheduleFaultStep schedules a repair or a later step of a fault. The fault is active until then.
func (c *cluster) scheduleFaultStep(delay time.Duration, step func()) {
	c.activeFaultCount++
	c.scheduleEvent(delay, func() {
		if !c.repairsCancelled {
			step()
			c.activeFaultCount--
		}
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
			c.recordFailure(
				"%s is not ready: %s, %s, waiting for %s",
				m.name,
				status.GetError().GetReason(),
				status.GetPhase(),
				status.GetWaitingFor(),
			)
		}
	}
	return false
}

// breakVoters gives each of faultyIndexes one more fault, which is never repaired. It
// returns the other machines once they have had the time to fail over.
func (c *cluster) breakVoters(faultyIndexes []int) (healthy []*machine) {
	var faulty []*machine
	for index, m := range c.machines {
		if slices.Contains(faultyIndexes, index) {
			faulty = append(faulty, m)
		} else {
			healthy, m.mustAnswer = append(healthy, m), true
		}
	}
	timeout := failoverTimeout
	if c.drawChance(partialPartitionShare) {
		c.breakRandomLinks(faulty)
		c.recordEvent("permanent fault: partial partition")
		// Most other faults would make the links of their target irrelevant.
		timeout, faultyIndexes = placementTimeout, faultyIndexes[:c.random.IntN(len(faultyIndexes))]
	}
	kinds := append(slices.Clip(nodeFaults), fault{"broken link", func(m *machine) func() {
		timeout = placementTimeout
		return breakLink(m, c.machines[:c.options.VoterCount])
	}})
	for _, index := range faultyIndexes {
		if kind := drawElement(c, kinds); kind.inject(c.machines[index]) != nil {
			c.recordEvent("permanent fault: "+kind.name, c.machines[index].name)
		}
	}
	c.runFor(timeout)
	return healthy
}

// verifyService fails the run unless each of healthy grants, allows, revokes and refuses at the first attempt.
func (c *cluster) verifyService(healthy []*machine) {
	for index, m := range healthy {
		query := model.Query{Subject: "user:probe-" + m.name, Action: action, Resource: c.newOperationID()}
		checker := healthy[(index+1)%len(healthy)]
		granted, failure := c.writeAndWait(m, newGrantWrite(c.newOperationID(), query, time.Minute))
		if failure == nil {
			c.expectReason(checker, query, pb.Reason_ALLOWED)
			_, failure = c.writeAndWait(m, newRevokeWrite(c.newOperationID(), granted.Grant.GrantId))
		}
		if failure != nil {
			c.recordFailure("a write through the healthy %s failed: %v", m.name, failure)
			return
		}
		c.expectReason(checker, query, pb.Reason_REVOKED)
	}
}

func (c *cluster) expectReason(m *machine, query model.Query, expected pb.Reason) {
	check := c.checkAndWait(m, query, checkMode(c.random.IntN(int(checkModeCount))))
	if check.Err != nil || check.Decision.Reason != expected {
		c.recordFailure("a check at %s returned %v with error %v, expected %v", m.name, check.Decision.Reason, check.Err, expected)
	}
}

func (c *cluster) writeAndWait(m *machine, request *pb.Write) (result *pb.WriteResult, failure *apierror.Error) {
	c.clients.sendWrite(m, adminSubject, request, func(value *pb.WriteResult, err *apierror.Error) { result, failure = value, err })
	c.runUntil(2*callTimeout, func() bool { return result != nil || failure != nil })
	return result, failure
}

func (c *cluster) checkAndWait(m *machine, query model.Query, mode checkMode) (result protocol.Check) {
	finished := false
	c.clients.sendCheck(m, query, mode, func(check protocol.Check) { result, finished = check, true })
	c.runUntil(2*callTimeout, func() bool { return finished })
	return result
}

// waitForCalls completes the history. It stops the replicas first, so that the timeouts cost no simulation.
func (c *cluster) waitForCalls() {
	c.runFor(4 * slices.Max(c.options.RoundTrips[:]))
	for _, m := range c.listAllMachines() {
		m.mustAnswer = false
		m.killProcess()
	}
	c.runUntil(2*callTimeout, func() bool { return c.clients.pendingCount == 0 })
}
