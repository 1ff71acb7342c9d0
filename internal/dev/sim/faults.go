package sim

import (
	"math"
	"slices"
	"time"

	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/storage/memorykv"
)

const (
	// maxFaultyCount is the fault model's bound on lost disks, and on faulty clocks.
	maxFaultyCount = 2
	// evidenceLifetime outlasts a faulty witness's last observation and its delayed copies.
	evidenceLifetime = 1500 * time.Millisecond
)

// fault injects one fault on or around m. It returns the repair, or nil if the
// fault does not apply now.
type fault struct {
	name   string
	inject func(m *machine) (repair func())
}

// clusterFaults affect more than one node.
var clusterFaults = []fault{
	{"kill all", func(m *machine) func() { return restartAll(m.cluster, (*machine).startProcess) }},
	{"reboot all", func(m *machine) func() { return restartAll(m.cluster, (*machine).bootMachine) }},
	{"partition", func(m *machine) func() { return partitionNetwork(m, 2, false) }},
	{"one-way partition", func(m *machine) func() { return partitionNetwork(m, 1+m.cluster.random.IntN(4), true) }},
	{"broken link", func(m *machine) func() { return breakLink(m, m.cluster.machines) }},
	{"partial partition", func(m *machine) func() {
		faulty, _ := splitMachines(m, maxFaultyCount)
		return m.cluster.breakRandomLinks(faulty)
	}},
	{"unreliable network", degradeNetwork},
	{"restore behind a partition", restoreBehindPartition},
	{"restore three directories", func(m *machine) func() { return restoreMajority(m, false) }},
	{"restore three machines", func(m *machine) func() { return restoreMajority(m, true) }},
	{"restarts around an isolated holder", restartAroundHolder},
	{"memory image behind a partition", resumeImageBehindPartition},
	{"long machine freeze", freezeMachineLikeAnImage},
	{"freeze after a caller clock stop", freezeAfterCallerClockStop},
}

// nodeFaults make only their target faulty, so any of them may last forever on two voters.
var nodeFaults = []fault{
	{"kill", func(m *machine) func() { m.killProcess(); return m.startProcess }},
	{"crash with an exit notice", func(m *machine) func() { m.crashProcess(); return m.startProcess }},
	{"graceful stop", stopGracefully},
	{"pause", pauseProcess},
	{"pause of the replica alone", pauseReplicaAlone},
	{"reboot", func(m *machine) func() { m.killProcess(); m.restartWitness(); return m.startProcess }},
	{"witness restart", func(m *machine) func() { m.restartWitness(); return func() {} }},

	{"isolate", func(m *machine) func() { return partitionNetwork(m, 1, false) }},
	{"outbound partition", func(m *machine) func() { return partitionNetwork(m, 1, true) }},
	{"inbound partition", func(m *machine) func() {
		m.cluster.network.blockTraffic(m.cluster.machines, []*machine{m})
		return m.cluster.network.healPartitions
	}},

	{"slow disk", withProcess(func(p *process) func() {
		p.slowDisk = p.cluster.drawDuration(0, 1500*time.Millisecond)
		return func() { p.slowDisk = 0 }
	})},
	{"hung disk", withProcess(func(p *process) func() {
		p.minTaskDelay = time.Hour
		return func() { p.killProcess(); p.startProcess() }
	})},
	{"failing disk", withProcess(func(p *process) func() {
		p.volume.FailWritesAfter(p.cluster.random.IntN(20), errInjected)
		return func() { p.killProcess(); p.startProcess() }
	})},
	{"crash at the next sync", withProcess(func(p *process) func() {
		p.crashBeforeMark = true
		return func() { p.crashBeforeMark = false; p.startProcess() }
	})},
	{"restore", withDiskLoss((*machine).restoreDisk)},
	{"wipe", withDiskLoss(func(m *machine) { m.replaceDisk(memorykv.NewVolume()) })},
	{"corruption", withDiskLoss((*machine).corruptDisk)},
	{"stale process", replaceMachine},

	{"witness offset", withWitnessFault(func(c *cluster) witness.Fault { return witness.Fault{Offset: drawOffset(c)} })},
	{"witness drift", withWitnessFault(func(c *cluster) witness.Fault { return witness.Fault{DriftPPM: (drawRate(c) - 1) * 1e6} })},
	{"witness uncertainty", withWitnessFault(func(c *cluster) witness.Fault { return witness.Fault{Uncertainty: drawOffset(c).Abs()} })},
	{"witness mode", withWitnessFault(func(c *cluster) witness.Fault { return witness.Fault{Mode: drawElement(c, witness.Modes)} })},
	{"host clock step", withClockFault(func(m *machine) { m.hostClock.BaseValue += drawOffset(m.cluster) })},
	{"host clock rate", withClockFault(func(m *machine) { m.setHostRate(drawRate(m.cluster)) })},
	{"machine freeze", freezeMachine},
	{"dead witness", stopWitness},
	{"dead witness and host clock rate", stopWitnessAndChangeHostRate},
	{"caller clock stop", stopCallerClock},
}

func drawOffset(c *cluster) time.Duration {
	magnitude := drawElement(c, []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second, time.Hour})
	return magnitude * time.Duration(2*c.random.IntN(2)-1)
}

func drawRate(c *cluster) float64 { return drawElement(c, []float64{0, 0.01, 0.5, 0.98, 1.02, 2, 100}) }

func withProcess(inject func(p *process) func()) func(*machine) func() {
	return func(m *machine) func() {
		if m.process == nil {
			return nil
		}
		return inject(m.process)
	}
}

func pauseProcess(m *machine) func() {
	p := m.process
	if p == nil || p.paused {
		return nil
	}
	p.paused = true
	return p.resumeExecution
}

func stopGracefully(m *machine) func() {
	p := m.process
	if p == nil {
		return nil
	}
	p.postEvent(p.node.BeginStop)
	exit := func() {
		if p.isAlive() {
			m.killProcess()
		}
	}
	m.cluster.scheduleEvent(100*time.Millisecond, exit)
	return func() { exit(); m.startProcess() }
}

// restartAll kills every replica. Its repair starts them over the next second.
func restartAll(c *cluster, start func(*machine)) func() {
	for _, m := range c.machines {
		m.killProcess()
	}
	return func() {
		for _, m := range c.machines {
			c.scheduleFaultStep(c.drawDuration(0, time.Second), func() {
				if slices.Contains(c.machines, m) {
					start(m)
				}
			})
		}
	}
}

// splitMachines returns count machines that include m, and the rest.
func splitMachines(m *machine, count int) (inside, outside []*machine) {
	others := slices.DeleteFunc(slices.Clone(m.cluster.machines), func(other *machine) bool { return other == m })
	m.cluster.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append([]*machine{m}, others[:count-1]...), others[count-1:]
}

func partitionNetwork(m *machine, count int, oneWay bool) func() {
	inside, outside := splitMachines(m, count)
	if m.cluster.network.blockTraffic(inside, outside); !oneWay {
		m.cluster.network.blockTraffic(outside, inside)
	}
	return m.cluster.network.healPartitions
}

// breakLink separates m from one other machine of candidates.
func breakLink(m *machine, candidates []*machine) func() {
	others := slices.DeleteFunc(slices.Clone(candidates), func(other *machine) bool { return other == m })
	m.cluster.network.partitionMachines([]*machine{m}, []*machine{drawElement(m.cluster, others)})
	return m.cluster.network.healPartitions
}

func degradeNetwork(m *machine) func() {
	network := &m.cluster.network
	network.faultRate = drawElement(m.cluster, []float64{0.01, 0.05, 0.25})
	return func() { network.faultRate = 0 }
}

// canAffect reports whether m may join the machines that are already affected. A stale machine counts as one.
func canAffect(m *machine, isAffected func(*machine) bool) bool {
	count := len(m.cluster.staleMachines)
	for _, other := range m.cluster.machines {
		if other != m && isAffected(other) {
			count++
		}
	}
	return count < maxFaultyCount
}

func hasLostDisk(m *machine) bool { return m.diskLost || m.awaitsSwap || m.imageRaftID != 0 }

// withDiskLoss damages the disk. Half of the time the witness page survives, and contradicts it.
func withDiskLoss(damage func(*machine)) func(*machine) func() {
	return func(m *machine) func() {
		if !canAffect(m, hasLostDisk) {
			return nil
		}
		if status := m.getStatus(); status != nil && status.RaftId == "" {
			m.cluster.recordEvent("path: disk lost during " + status.Phase)
		}
		damage(m)
		if m.cluster.drawChance(0.5) {
			m.restartWitness()
		}
		return m.startProcess
	}
}

// restoreBehindPartition cuts off two machines. A second later, when they have
// missed released writes, a third joins their side with an old disk.
func restoreBehindPartition(m *machine) func() {
	c := m.cluster
	inside, outside := splitMachines(m, 3)
	c.network.partitionMachines(inside[1:], append(outside, m))
	return func() {
		c.scheduleFaultStep(time.Second, func() {
			c.network.healPartitions()
			c.network.partitionMachines(inside, outside)
			if slices.Contains(c.machines, m) && canAffect(m, hasLostDisk) {
				m.restoreDisk()
				m.bootMachine()
			}
			c.scheduleFaultStep(c.drawDuration(0, maxFaultDuration), c.network.healPartitions)
		})
	}
}

// restartAroundHolder isolates m, and restarts some of its grantors while its lease still runs.
func restartAroundHolder(m *machine) func() {
	c := m.cluster
	for _, other := range c.machines {
		if other != m && !other.isLeader() {
			c.scheduleFaultStep(c.drawDuration(0, 200*time.Millisecond), func() {
				if slices.Contains(c.machines, other) {
					other.killProcess()
					other.startProcess()
				}
			})
		}
	}
	return partitionNetwork(m, 1, false)
}

// replaceMachine starts the node empty on a new machine while the old one keeps running.
func replaceMachine(stale *machine) func() {
	c := stale.cluster
	if stale.process == nil || stale.diskLost || stale.clockFaulty || len(c.staleMachines) > 0 ||
		slices.ContainsFunc(c.machines, hasLostDisk) {
		return nil
	}
	fresh := newMachine(c, stale.node)
	fresh.backups, fresh.diskLost = stale.backups, true
	c.machines[slices.Index(c.machines, stale)] = fresh
	c.staleMachines = append(c.staleMachines, stale)
	fresh.bootMachine()
	return func() {
		stale.killProcess()
		c.staleMachines = nil
		// The stale machine may have been the current one, so its disk is lost now.
		fresh.awaitsSwap = !fresh.isReady()
	}
}

// withClockFault breaks one of a machine's two timebases, or its witness.
func withClockFault(damage func(*machine)) func(*machine) func() {
	return func(m *machine) func() {
		if m.clockFaulty || !canAffect(m, func(other *machine) bool { return other.clockFaulty }) {
			return nil
		}
		m.clockFaulty = true
		damage(m)
		return func() {
			m.repairClocks()
			m.cluster.scheduleEvent(evidenceLifetime, func() { m.clockFaulty = false })
		}
	}
}

func withWitnessFault(draw func(*cluster) witness.Fault) func(*machine) func() {
	return withClockFault(func(m *machine) { m.setWitnessFault(draw(m.cluster)) })
}

// freezeMachine pauses the replica and stops all the machine's clocks, as a
// hypervisor can. Afterwards the witness is behind until it is corrected.
func freezeMachine(m *machine) func() {
	c, p := m.cluster, m.process
	if !c.options.MayFreeze || p == nil || p.paused || !m.hasRunningCallerClock() || !c.canFreezeTogether(m) {
		return nil
	}
	repairClocks := withClockFault(func(m *machine) {
		p.paused = true
		m.stopTimebases()
	})(m)
	if repairClocks == nil {
		return nil
	}
	frozenAt := c.now
	m.faultyUntil = math.MaxInt64
	return func() {
		m.faultyUntil = c.now + freezeRecoveryDuration
		m.startTimebases()
		m.setWitnessFault(witness.Fault{Offset: frozenAt - c.now})
		p.resumeExecution()
		c.scheduleEvent(c.drawDuration(0, time.Second), repairClocks)
	}
}
