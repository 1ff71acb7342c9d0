package sim

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/replica/witness"
)

// minImageAge exceeds continuity.MaxGap by more than the error of a measured silence.
const minImageAge = continuity.MaxGap + time.Second

// takeMemoryImage suspends image, and continues its node on a copy whose replica restarts
// under the same Raft ID. resume discards the copy with all that it has promised since, and
// resumes image with its memory, its disk as they were, and its clocks too unless advancesClocks.
func takeMemoryImage(image *machine, advancesClocks bool) (resume func()) {
	c, takenAt := image.cluster, image.cluster.now
	p, index := image.process, slices.Index(c.machines, image)
	later := newMachine(c, image.node)
	later.volume, later.backups, later.markedRaftID = image.volume.Clone().Crash(c.random), image.backups, image.markedRaftID
	later.witness.mark, later.callerClock = image.witness.mark, image.callerClock
	links, witnessRunTime := image.readLinks(), image.getWitnessRunTime()
	later.witness.links = savedLinks{data: links.Data, writtenAt: subtractSample(later.readSample(), links.Age)}
	// Both count against the fault model's limits from the start.
	later.clockFaulty, later.imageRaftID = true, image.markedRaftID
	image.clockFaulty, image.imageRaftID = true, image.markedRaftID
	if image.isDetached = true; p != nil {
		p.paused = true
	}
	if !advancesClocks {
		image.stopTimebases()
	}
	c.machines[index] = later
	later.startProcess()
	return func() {
		later.killProcess()
		later.isDetached, image.isDetached = true, false
		c.machines[index] = image
		image.startTimebases()
		image.witness.runTime.BaseReference, image.witness.runTime.BaseValue = image.getUptime(), witnessRunTime
		if !advancesClocks {
			image.setWitnessFault(witness.Fault{Offset: takenAt - c.now})
		}
		if p != nil {
			p.resumeExecution()
		}
		image.startProcess()
	}
}

// hasVMClock reports whether m has the device. Its processes would exit at a resume, which takeMemoryImage does not model.
func (m *machine) hasVMClock() bool {
	return m.cluster.options.HasVMClock || slices.Contains(m.cluster.options.VMClockNodes, m.name)
}

// isResumable reports whether m can resume from a memory image without noticing.
func (m *machine) isResumable() bool {
	return m.cluster.options.MayFreeze && !m.cluster.options.MarkBeyondRestore && !m.hasVMClock()
}

// imageClockFaults each begin before an image is taken, and last until after its resume.
var imageClockFaults = []func(*machine){
	func(*machine) {},
	(*machine).killWitness,
	func(m *machine) { m.setHostRate(drawRate(m.cluster)) },
	func(m *machine) { m.killWitness(); m.setHostRate(drawRate(m.cluster)) },
	func(m *machine) { m.hostClock.BaseValue += drawOffset(m.cluster) },
	func(m *machine) { m.setWitnessFault(witness.Fault{Offset: drawOffset(m.cluster)}) },
	func(m *machine) { m.setWitnessFault(witness.Fault{DriftPPM: (drawRate(m.cluster) - 1) * 1e6}) },
	func(m *machine) { m.setWitnessFault(witness.Fault{Mode: drawElement(m.cluster, witness.Modes)}) },
}

// drainDuration outlasts a message in flight, which would reveal an image by its counter.
const drainDuration = 100 * time.Millisecond

// resumeImageBehindPartition connects only as many machines as form a quorum.
// One or two have resumed from memory images
// with faulty clocks. The others were cut off before, or at some time since, and one can have a faulty host clock.
func resumeImageBehindPartition(m *machine) func() {
	c := m.cluster
	isFaulty := func(other *machine) bool { return other.clockFaulty || hasLostDisk(other) }
	if c.options.MarkBeyondRestore || c.hasRestoredMajority || len(c.staleMachines) > 0 || slices.ContainsFunc(c.machines, isFaulty) {
		return nil
	}
	inside, outside := splitMachines(m, c.options.VoterCount-maxFaultyCount)
	imageCount := 1 + c.random.IntN(maxFaultyCount)
	images, staleNodes, faulty := inside[:imageCount], inside[imageCount:], inside[:imageCount]
	isUnsuitable := func(image *machine) bool {
		return !image.isReady() || image.process.paused || !image.hasRunningCallerClock() || image.hasVMClock()
	}
	if slices.ContainsFunc(images, isUnsuitable) || !c.canFreezeTogether(images...) {
		return nil
	}
	isolateStaleNodes := func() { c.network.partitionMachines(staleNodes, slices.Concat(outside, images)) }
	if c.drawChance(0.7) {
		isolateStaleNodes()
	} else {
		c.scheduleFaultStep(c.drawDuration(0, minImageAge), isolateStaleNodes)
	}
	var resumeFunctions []func()
	for _, image := range images {
		drawElement(c, imageClockFaults)(image)
		// A machine that is declared continuous has a hypervisor that advances its clocks.
		resumeFunctions = append(resumeFunctions, takeMemoryImage(image, !c.options.MayFreeze || c.drawChance(0.5)))
	}
	if imageCount < maxFaultyCount && c.drawChance(0.5) {
		faulty = inside[:maxFaultyCount]
		staleNodes[0].clockFaulty = true
		staleNodes[0].setHostRate(drawRate(c))
	}
	if c.drawChance(0.7) {
		c.scheduleFaultStep(minImageAge-drainDuration, func() { c.network.partitionMachines(images, c.machines) })
	}
	c.scheduleFaultStep(minImageAge, func() {
		c.network.healPartitions()
		c.network.partitionMachines(inside, outside)
		for _, resume := range resumeFunctions {
			resume()
		}
		for _, other := range inside {
			if c.drawChance(0.2) && slices.Contains(c.machines, other) {
				other.killProcess()
				other.startProcess()
			}
		}
		for _, other := range faulty {
			c.scheduleFaultStep(c.drawDuration(0, maxFaultDuration), other.repairImageClocks)
		}
		c.scheduleFaultStep(c.drawDuration(0, maxFaultDuration), c.network.healPartitions)
	})
	return func() {}
}

func (m *machine) repairImageClocks() {
	m.repairClocks()
	if m.witness.holdover != nil {
		m.restartWitness()
	}
	m.cluster.scheduleEvent(evidenceLifetime, func() { m.clockFaulty = false })
}

// freezeMachineLikeAnImage freezes m for so long that it looks like a memory image, although it forgets nothing.
func freezeMachineLikeAnImage(m *machine) func() {
	repair := freezeMachine(m)
	if repair == nil {
		return nil
	}
	m.cluster.scheduleFaultStep(minImageAge, repair)
	return func() {}
}
