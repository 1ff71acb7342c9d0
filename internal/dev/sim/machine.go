package sim

import (
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// maxHonestDrift is the rate error of a healthy timebase, within the bound that package clock assumes.
const maxHonestDrift = 200e-6

// machine is one host: a disk, two timebases, a witness and at most one replica process.
type machine struct {
	cluster *cluster
	node    *pb.Node
	name    string

	volume  *memorykv.Volume
	backups []*memorykv.Volume
	// diskLost is true from a restore, wipe or corruption until the replica is current again.
	diskLost bool
	// awaitsSwap is true from the end of a stale machine until its replacement is a voter. The stale
	// one kept acknowledging entries after the replacement's transfer, so its disk counts as lost.
	awaitsSwap bool
	// clockFaulty is true while a timebase or the witness is faulty, and until its evidence has died.
	clockFaulty bool
	// mustAnswer is true once this machine and two other voters stay healthy for the rest of the run.
	mustAnswer bool
	// markedRaftID is the Raft ID in the machine's latest disk mark, even if a reboot erased the mark.
	markedRaftID uint64
	// leaderIncarnations identifies the process that led each term.
	leaderIncarnations map[leaderTerm]uint64

	// isDetached is true for a memory image that is not running, and for the machine that it has replaced.
	isDetached bool
	// imageRaftID is the Raft ID in a memory image of this machine, until the machine has another.
	imageRaftID uint64
	// callerClock is the monotonic clock of the callers that have streams to this machine.
	callerClock clock.LinearClock

	// syncedRecord, if set, is what "node sync" wrote into the configuration at syncedAt.
	syncedRecord *pb.TrustRecord
	syncedAt     time.Time
	// stagedNodes is the file of pending replacements in the data directory.
	stagedNodes []*wire.StagedNode

	savedMark       savedMark
	failsMarkWrites bool

	hostClock   clock.LinearClock
	witness     witnessState
	process     *process
	baselineLag baselineLag
	// faultyUntil is when its last freeze stops counting toward confirmer_count.
	faultyUntil time.Duration
}

func newMachine(c *cluster, node *pb.Node) *machine {
	m := &machine{cluster: c, node: node, name: node.Name, volume: memorykv.NewVolume(), callerClock: clock.LinearClock{Rate: 1}}
	m.leaderIncarnations = map[leaderTerm]uint64{}
	m.startTimebases()
	m.restartWitness()
	return m
}

func (m *machine) getIdentity() storage.Identity {
	return storage.Identity{ClusterID: clusterID, Node: m.name}
}

func (m *machine) initializeDisk() {
	if err := storage.Initialize(m.volume, m.getIdentity()); err != nil {
		m.cluster.recordFailure("initialize the disk of %s: %v", m.name, err)
	}
	m.backUpDisk()
}

func (m *machine) readClocks() clock.Reading {
	return clock.Reading{Host: m.hostClock.GetValue(m.cluster.now), Counter: m.readCounter()}
}

func (m *machine) setHostRate(rate float64) {
	m.hostClock = m.hostClock.ChangeRate(m.cluster.now, rate)
}

// startTimebases runs both timebases at about the real rate.
func (m *machine) startTimebases() {
	drawRate := func() float64 { return 1 + maxHonestDrift*(2*m.cluster.random.Float64()-1) }
	m.setHostRate(drawRate())
	m.witness.uptime = m.witness.uptime.ChangeRate(m.cluster.now, drawRate())
	m.baselineLag.setFrozen(false, m.cluster.now)
}

// stopTimebases freezes both timebases.
func (m *machine) stopTimebases() {
	m.setHostRate(0)
	m.witness.uptime = m.witness.uptime.ChangeRate(m.cluster.now, 0)
	m.baselineLag.setFrozen(true, m.cluster.now)
}

func (m *machine) repairClocks() {
	m.startTimebases()
	m.setWitnessFault(witness.Fault{})
}

// killProcess loses a random suffix of the disk's unsynced writes.
func (m *machine) killProcess() {
	if p := m.process; p != nil {
		m.process = nil
		m.volume = m.volume.Crash(m.cluster.random)
		p.abortCalls()
	}
}

// crashProcess kills the replica under its witness, which tells the other voters if it runs.
func (m *machine) crashProcess() {
	p := m.process
	if m.killProcess(); p != nil && m.witness.holdover == nil {
		p.sendExitNotice()
	}
}

// bootMachine restarts the whole machine.
func (m *machine) bootMachine() {
	m.killProcess()
	m.restartWitness()
	m.startProcess()
}

func (m *machine) backUpDisk() { m.backups = append(m.backups, m.volume.Clone()) }

// replaceDisk kills the replica and gives it a copy of volume.
func (m *machine) replaceDisk(volume *memorykv.Volume) {
	m.killProcess()
	m.volume, m.diskLost, m.stagedNodes = volume.Clone().Crash(m.cluster.random), true, nil
	m.baselineLag.setUnknown()
}

func (m *machine) restoreDisk() { m.replaceDisk(drawElement(m.cluster, m.backups)) }

// corruptDisk kills the replica and damages one of its stores.
func (m *machine) corruptDisk() {
	m.killProcess()
	if names, err := m.volume.List(); err == nil && len(names) > 0 {
		m.volume.Corrupt(drawElement(m.cluster, names))
		m.diskLost = true
		m.baselineLag.setUnknown()
	}
}

// getStatus returns nil while no replica runs.
func (m *machine) getStatus() *pb.GetStatusResponse {
	if m.process == nil {
		return nil
	}
	status := m.process.node.GetStatus()
	status.LeaseCheckCount += m.process.child.counts[freshness.Lease].Load()
	status.ConfirmedCheckCount += m.process.child.counts[freshness.Confirmation].Load()
	status.QuorumCheckCount += m.process.child.counts[freshness.QuorumRound].Load()
	return status
}

func (m *machine) isReady() bool { return m.getStatus().GetReady() }

func (m *machine) isLeader() bool { return m.getStatus().GetLeader() == m.name }
