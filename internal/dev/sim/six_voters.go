package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	// FirstSixVoterSeed is the lowest seed whose cluster has six voters, or promotes a sixth.
	FirstSixVoterSeed = 6_000_000_000
	// reductionTimeout covers an election, the silence of two voters, and their removal.
	reductionTimeout = 4 * time.Second
)

// drawSixVoterOptions gives half of the seeds the default settings of a VM, and half of those a confirmer.
func drawSixVoterOptions(options Options, shape *rand.Rand) Options {
	options.VoterCount, options.StartsWithFiveVoters = model.MaxVoterCount, shape.IntN(5) == 0
	if shape.IntN(2) == 0 {
		options.MayFreeze, options.CallersMayFreeze, options.MayRestoreSnapshots = true, true, true
		options.MarkBeyondRestore, options.ConfirmerCount = false, shape.IntN(2)
	}
	return options
}

// schedulePromotion is the operator who promotes c2 after delay, and repeats that until it is acknowledged.
func (c *cluster) schedulePromotion(delay time.Duration) {
	c.scheduleEvent(delay, func() {
		if len(c.failures) > 0 {
			return
		}
		c.clients.sendWrite(c.drawMachine(), adminSubject, c.newPromotion(), func(_ *pb.WriteResult, failure *apierror.Error) {
			if failure != nil {
				c.schedulePromotion(100 * time.Millisecond)
			} else {
				c.recordEvent("path: promotion")
			}
		})
	})
}

func (c *cluster) newPromotion() *pb.Write {
	node := proto.CloneOf(c.nodes[model.DefaultVoterCount])
	node.Voter, node.PeerKeys = true, [][]byte{bytes.Repeat([]byte{1}, 32)}
	node.PeerAddress, node.GrpcAddress, node.HttpUrl = "c2:1", "c2:2", "https://c2:3"
	return &pb.Write{Operation: &pb.Write_PutNode{PutNode: &pb.PutNodeRequest{OperationId: c.newOperationID(), Node: node}}}
}

// countMembers returns the number of voters in the applied membership of m, or 0 while that is joint.
func (m *machine) countMembers() int {
	if current := m.getStatus().GetMembership(); !current.GetChanging() {
		return len(current.GetVoters())
	}
	return 0
}

// waitForMemberCount fails the run unless all of machines have a membership of count voters within timeout.
func (c *cluster) waitForMemberCount(machines []*machine, count int, timeout time.Duration) bool {
	isDifferent := func(m *machine) bool { return m.countMembers() != count }
	for end := c.now + timeout; slices.ContainsFunc(machines, isDifferent); c.runFor(10 * time.Millisecond) {
		if c.now >= end {
			m := machines[slices.IndexFunc(machines, isDifferent)]
			c.recordFailure("%s has the membership %v, expected %d voters", m.name, m.getStatus().GetMembership(), count)
			return false
		}
	}
	return true
}

// scheduleMembershipChanges adds a promotion, and the losses of two voters that cause reductions and expansions, to a fault phase.
func (c *cluster) scheduleMembershipChanges() {
	if c.options.StartsWithFiveVoters {
		c.schedulePromotion(c.drawDuration(0, faultPhaseDuration/2))
	}
	if c.drawChance(0.4) {
		// Later, other faults often exclude a memory image.
		c.loseTwoVoters()
	}
	for range c.random.IntN(3) {
		c.scheduleFaultStep(c.drawDuration(0, faultPhaseDuration-reductionTimeout), c.loseTwoVoters)
	}
}

// loseTwoVoters stops or isolates two voters for about as long as a reduction takes, or longer.
func (c *cluster) loseTwoVoters() {
	voters := slices.Clone(c.machines[:model.MaxVoterCount])
	c.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	lost, duration := voters[:maxFaultyCount], c.drawDuration(1900*time.Millisecond, 6*time.Second)
	if c.drawChance(0.4) {
		c.recordEvent("fault: two voters stop", lost[0].name, lost[1].name)
		for _, m := range lost {
			m.killProcess()
			start := drawElement(c, []func(){m.startProcess, m.bootMachine})
			c.scheduleFaultStep(duration+c.drawDuration(0, maxFaultDuration), func() {
				if slices.Contains(c.machines, m) {
					start()
				}
			})
		}
		return
	}
	c.recordEvent("fault: two voters are isolated", lost[0].name, lost[1].name)
	c.isolateMachines(lost)
	if c.drawChance(0.3) {
		c.scheduleFaultStep(duration, c.network.healPartitions)
		return
	}
	delay := c.drawDuration(0, drawElement(c, []time.Duration{drainDuration, maxFaultDuration}))
	c.scheduleFaultStep(delay, func() { c.resumeYoungImage(lost, voters[2], voters[3]) })
}

func (c *cluster) isolateMachines(inside []*machine) {
	c.network.partitionMachines(inside, slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool {
		return slices.ContainsFunc(inside, func(other *machine) bool { return other.name == m.name })
	}))
}

// resumeYoungImage takes an undetectable image. It later connects only the isolated voters, that image, and fourth,
// whose disk may be restored. Those are a quorum of the six voters that the isolated ones still count.
func (c *cluster) resumeYoungImage(isolated []*machine, image, fourth *machine) {
	hasClockCapacity := !image.clockFaulty && canAffect(image, func(m *machine) bool { return m.clockFaulty })
	canResume := slices.Contains(c.machines, image) && image.isResumable() && image.isReady() && !image.process.paused
	if !canResume || !hasClockCapacity || !image.hasRunningCallerClock() || !c.canFreezeTogether(image) ||
		c.hasRestoredMajority || len(c.staleMachines) > 0 || slices.ContainsFunc(c.machines, hasLostDisk) {
		c.scheduleFaultStep(maxFaultDuration, c.network.healPartitions)
		return
	}
	c.recordEvent("fault: memory image across a reduction", image.name)
	resume := takeMemoryImage(image, c.drawChance(0.5))
	age := c.drawDuration(drainDuration, reductionTimeout)
	if c.drawChance(0.4) {
		// The image also misses an expansion, or a part of it.
		c.scheduleFaultStep(max(0, age-c.drawDuration(0, time.Second)), c.network.healPartitions)
	}
	c.scheduleFaultStep(age, func() {
		c.isolateMachines([]*machine{image})
		c.scheduleFaultStep(drainDuration, func() {
			c.network.healPartitions()
			c.isolateMachines(append([]*machine{image, fourth}, isolated...))
			resume()
			if c.drawChance(0.7) && slices.Contains(c.machines, fourth) && canAffect(fourth, hasLostDisk) {
				c.recordEvent("path: restore beside a young image", fourth.name)
				fourth.restoreDisk()
				fourth.bootMachine()
			}
			c.scheduleFaultStep(c.drawDuration(0, maxFaultDuration), image.repairImageClocks)
			c.scheduleFaultStep(c.drawDuration(0, maxFaultDuration), c.network.healPartitions)
		})
	})
}

// verifyThirdFault stops the two faulty voters, requires a reduction, and then requires service with one more faulty voter.
// It returns the machines that are still healthy.
func (c *cluster) verifyThirdFault(healthy []*machine) []*machine {
	for _, m := range c.listAllMachines() {
		if !slices.Contains(healthy, m) {
			m.killProcess()
			m.isDetached = true
		}
	}
	const memberCount = model.MaxVoterCount - maxFaultyCount
	// The timeout's fixed part has room for most of the seven round trips of an election and the two changes.
	extraDelay := slices.Max(c.options.RoundTrips[:]) - slices.Max(polarisRoundTrips[:])
	if !c.waitForMemberCount(healthy, memberCount, reductionTimeout+2*extraDelay) {
		return healthy
	}
	index := c.random.IntN(memberCount)
	healthy[index].mustAnswer = false
	if kind := drawElement(c, nodeFaults); kind.inject(healthy[index]) != nil {
		c.recordEvent("third permanent fault: "+kind.name, healthy[index].name)
	}
	healthy = slices.Delete(healthy, index, index+1)
	c.runFor(failoverTimeout)
	c.verifyService(healthy)
	return healthy
}
