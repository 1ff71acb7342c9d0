package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

const (
	pollInterval   = 100 * time.Millisecond
	maxUncertainty = 500 * time.Millisecond
)

var errInjected = errors.New("injected disk failure")

// process is one run of a replica, and its protocol.Environment.
type process struct {
	*machine
	node       *protocol.Node
	disk       *storage.Disk
	mark       []byte
	links      savedLinks
	exitNotice *wire.ExitNotice
	nonceCount uint64
	// probeRound and probeSequence are the latest arguments of ProbeWitness. isProbeDue is true until the event that passed them ends.
	probeRound, probeSequence uint64
	isProbeDue                bool

	// While paused, events wait in backlog.
	paused  bool
	backlog []func()
	// Every task takes minTaskDelay, and up to slowDisk more.
	minTaskDelay, slowDisk time.Duration
	// While isDiskHung is true, tasks wait in hungTasks.
	isDiskHung bool
	hungTasks  []protocol.Task
	// grantApplyDuration is what a task takes in addition for each grant that it applies.
	grantApplyDuration time.Duration
	// transferSource is the node from which the latest transfer was requested.
	transferSource string
	// extraCooldown holds the sequencer.
	extraCooldown time.Duration
	// isStateDamaged permits a halt for corruption.
	isStateDamaged bool
	// crashBeforeMark kills the process between its next sync and the mark.
	crashBeforeMark bool
	// onClockRead, if set, replaces ReadClocks; a check uses it to pause itself.
	onClockRead func() clock.Reading

	// calls wait for a later View.
	calls         []*call
	streams       [streamCount]clock.CallerTimebase
	checkedView   *protocol.View
	child         checkProcess
	confirmations confirmationEndpoint

	// feeds are the streams of agents. The timer of the offers starts with the first.
	feeds      []*feedStream
	isOffering bool
}

// call is a check or read in progress.
type call struct {
	wait *protocol.Wait
	// attempt reports whether the call is complete.
	attempt func() bool
	// isInCheckProcess is true if the check process holds the call.
	isInCheckProcess bool
}

func (m *machine) startProcess() {
	c := m.cluster
	if m.process != nil || m.isDetached {
		return
	}
	// A replica that starts without a witness gets no mark.
	if m.witness.holdover != nil {
		m.witness.mark, m.witness.links = nil, savedLinks{}
	}
	var seed [32]byte
	for index := range seed {
		seed[index] = byte(c.random.Uint32())
	}
	logger, incarnation := slog.New(logRecorder{cluster: c, node: m.name}), c.random.Uint64()|1
	options := storage.Options{
		Identity: m.getIdentity(), Random: rand.NewChaCha8(seed), State: state.Options{Incarnation: incarnation}, Logger: logger,
	}
	if !c.options.RetainLog {
		options.FlushSize, options.TailSize, options.CacheSize = 8<<10, 8<<10, 4<<10
		options.MaxPinnedTailCount = c.options.MaxPinnedTailCount
		options.State.FeedLogSize = 4 << 10
	}
	disk, err := storage.Open(m.volume, options)
	if err != nil {
		c.recordFailure("open the disk of %s: %v", m.name, err)
		return
	}
	nodes := c.nodes
	if m.syncedRecord != nil {
		nodes = m.syncedRecord.Nodes
	}
	p := &process{machine: m, disk: disk}
	m.process = p
	p.node = protocol.NewNode(protocol.NodeOptions{
		Config: protocol.Config{
			ClusterID: clusterID, Node: m.name, Nodes: nodes, NodesAsOf: m.syncedAt, TrustRecord: m.syncedRecord, Admins: []string{adminSubject},
			HasIndependentCallers: !c.options.CallersMayFreeze,
			MayFreeze:             c.options.MayFreeze, DisableLeases: c.options.DisableLeases, MaxUncertainty: maxUncertainty, Logger: logger,
			MaxFloorAge: c.options.MaxFloorAge, HasGenerationCounter: m.hasVMClock(),
			Zone: c.getZone(m.name), ConfirmerCount: c.options.ConfirmerCount,
			SnapshotsNeverRestored: !c.options.MayRestoreSnapshots, SavedMarkBeyondRestore: c.options.MarkBeyondRestore,
		},
		Environment: p, Disk: disk, Incarnation: incarnation, Mark: m.witness.mark, SavedMark: m.savedMark.SavedMark,
		Random: rand.New(rand.NewPCG(c.random.Uint64(), 0)), Verify: verifySignature, Links: m.readLinks(),
		NewSyncGuard: c.newSyncGuard,
		StagedNodes:  m.stagedNodes, SaveStagedNodes: func(messages []*wire.StagedNode) { m.stagedNodes = messages },
	})
	p.startCheckProcess()
	p.startConfirmations()
	p.runPeriodically(protocol.TickInterval, p.node.Tick)
	p.runPeriodically(pollInterval, func() {
		if poll := m.pollWitness(); poll.Observation != nil {
			poll.Round, poll.Sequence = p.probeRound, p.probeSequence
			p.node.ObservePoll(poll)
		}
	})
}

func (p *process) isAlive() bool { return p.process == p }

// runPeriodically runs action now and then periodically. Like a real timer, it fires once after a pause.
func (p *process) runPeriodically(interval time.Duration, action func()) {
	p.postEvent(func() {
		action()
		p.cluster.scheduleEvent(interval+p.cluster.drawDuration(0, interval/50), func() { p.runPeriodically(interval, action) })
	})
}

// postEvent runs event on the replica's thread, at once unless the process is paused or dead.
func (p *process) postEvent(event func()) {
	switch {
	case !p.isAlive():
	case p.paused:
		p.backlog = append(p.backlog, event)
	default:
		defer p.recoverDiskFailure()
		event()
		if p.isAlive() {
			p.node.Flush()
			p.deliverProbes()
			p.observeView()
		}
	}
}

// recoverDiskFailure ends the process if Raft panicked on an injected read error, as the panic would.
func (p *process) recoverDiskFailure() {
	failure := recover()
	if err, isError := failure.(error); isError && errors.Is(err, errInjected) {
		p.Halt(err)
	} else if failure != nil {
		panic(failure)
	}
}

func (p *process) observeView() {
	view := p.node.GetView()
	if view == p.checkedView {
		return
	}
	// A lost disk may hold any history, as long as its replica does not become current with it.
	if !p.diskLost && (p.checkedView == nil || view.GetSummary() != p.checkedView.GetSummary()) {
		p.cluster.verifyApplied(p.name, view)
	}
	p.cluster.verifySubleases(p.name, view.GetReleasedIndex())
	p.checkedView = view
	p.awaitsSwap = p.awaitsSwap && !p.isReady()
	p.resumeCalls()
}

// resumeCalls schedules the next attempt of each call whose wait is over.
func (p *process) resumeCalls() {
	calls := p.calls
	p.calls = nil
	for _, waiting := range calls {
		p.waitForView(waiting)
	}
}

// runCall attempts a call, and arranges its next attempt. It runs beside the replica's thread, as a handler would.
func (p *process) runCall(current *call) {
	switch {
	case !p.isAlive():
	case p.paused && (!current.isInCheckProcess || !p.child.ignoresPause || current.wait.NeedsReplica()):
		p.backlog = append(p.backlog, func() { p.cluster.scheduleEvent(0, func() { p.runCall(current) }) })
	case !current.attempt() && p.isAlive():
		p.confirmations.joinRound(current)
		p.waitForView(current)
		p.requestRound(current)
	}
}

func (p *process) requestRound(waiting *call) {
	if p.node.RequestRound(waiting.wait.GetRequiredRound(&p.confirmations.result)) {
		p.postEvent(func() {})
	}
}

func (p *process) waitForView(waiting *call) {
	state := p.node.GetView().GetWaitState()
	if waiting.isInCheckProcess {
		state = p.child.shared.GetWaitState()
	}
	if waiting.wait.ObserveConfirmation(&p.confirmations.result); waiting.wait.IsOver(state) {
		p.cluster.scheduleEvent(p.cluster.drawDuration(0, 100*time.Microsecond), func() { p.runCall(waiting) })
	} else {
		p.calls = append(p.calls, waiting)
	}
}

func (p *process) abortCalls() { p.calls, p.backlog = nil, nil }

// resumeExecution runs the backlog. Calls and timers race with the queued messages, so the order is shuffled.
func (p *process) resumeExecution() {
	backlog := p.backlog
	p.paused, p.backlog = false, nil
	p.replayBacklog(backlog)
}

func (p *process) replayBacklog(backlog []func()) {
	if p.cluster.drawChance(0.5) {
		p.cluster.random.Shuffle(len(backlog), func(i, j int) { backlog[i], backlog[j] = backlog[j], backlog[i] })
	}
	for _, event := range backlog {
		p.cluster.scheduleEvent(0, func() { p.postEvent(event) })
	}
}

func (p *process) ReadClocks() clock.Reading {
	if hook := p.onClockRead; hook != nil {
		return hook()
	}
	return p.readClocks()
}

// DrawNonce depends on true time, which no memory image restores. The simulator takes no image within an event, so it verifies
// directly that no later call can count the nonce's round.
func (p *process) DrawNonce() uint64 {
	if p.nonceCount++; p.child.shared.SentRound < p.nonceCount {
		p.cluster.recordFailure("%s drew a nonce for round %d, which later calls can still count", p.name, p.nonceCount)
	}
	return rand.NewPCG(p.cluster.options.Seed, uint64(p.cluster.now)).Uint64()
}

func (p *process) Send(node string, envelope *wire.Envelope) {
	if p.isAlive() {
		p.verifySharedView()
		p.verifyRaftMessage(envelope)
		p.recordSentLag(envelope)
		p.cluster.sentProposals.recordProposal(p.name, node, envelope)
		p.cluster.network.sendEnvelope(p.name, node, envelope)
	}
}

func (p *process) SetNodes([]*pb.Node) {}

func (p *process) Run(task protocol.Task) {
	c := p.cluster
	drawLatency := func() time.Duration { return c.drawDuration(0, 500*time.Microsecond+p.slowDisk) }
	c.scheduleEvent(p.minTaskDelay+drawLatency(), func() {
		p.postEvent(func() {
			if p.isDiskHung {
				p.hungTasks = append(p.hungTasks, task)
				return
			}
			previousCount := p.countAppliedGrants()
			complete := task()
			applyDuration := time.Duration(max(p.countAppliedGrants()-previousCount, 0)) * p.grantApplyDuration
			// An exact memory image moves to another cluster.
			p.cluster.scheduleEvent(applyDuration+drawLatency(), func() { p.postEvent(complete) })
		})
	})
}

func (p *process) repairHungDisk() {
	for _, task := range p.hungTasks {
		p.Run(task)
	}
	p.isDiskHung, p.hungTasks = false, nil
}

func (p *process) countAppliedGrants() int {
	if machine := p.disk.GetMachine(); machine != nil {
		return machine.GetGrantCount()
	}
	return 0
}

func (p *process) StartCooldown() {
	p.cluster.scheduleEvent(protocol.FlushInterval+p.extraCooldown, func() { p.postEvent(p.node.EndCooldown) })
}

func (p *process) ScheduleEvent(delay time.Duration, event func()) {
	p.cluster.scheduleEvent(delay, func() { p.postEvent(event) })
}

func (p *process) SetExitNotice(notice *wire.ExitNotice) { p.exitNotice = notice }

// sendExitNotice is what the witness does after the process has ended.
func (p *process) sendExitNotice() {
	c := p.cluster
	for _, m := range c.machines[:min(c.options.VoterCount, len(c.machines))] {
		if p.exitNotice != nil && m.name != p.name && !c.network.blocked[link{p.name, m.name}] && !c.network.drawFault() {
			c.scheduleEvent(c.getDelay(p.name, m.name)+c.drawDuration(0, 20*time.Millisecond), func() {
				if receiver := m.process; receiver != nil {
					receiver.postEvent(func() { receiver.node.ObserveExit(p.exitNotice) })
				}
			})
		}
	}
}

func (p *process) Halt(err error) {
	if !p.isAlive() {
		return
	}
	switch {
	case errors.Is(err, errInjected):
		p.cluster.recordEvent("path: halt after a failed write", p.name)
	case p.isStateDamaged && errors.Is(err, kv.ErrCorrupt):
	default:
		p.cluster.recordFailure("%s halted: %v", p.name, err)
	}
	p.killProcess()
}

func (p *process) WriteMark(mark []byte, commit model.LogPosition) error {
	if p.failsMarkWrites {
		return errInjected
	}
	p.storeMark(mark, commit)
	return nil
}

func (p *process) storeMark(mark []byte, commit model.LogPosition) {
	if !p.isAlive() {
		return
	}
	if p.crashBeforeMark {
		p.cluster.recordEvent("fault: crash between sync and mark", p.name)
		p.killProcess()
		return
	}
	p.mark, p.witness.mark = mark, mark
	p.saveMark(mark, commit)
	raftID := binary.BigEndian.Uint64(mark)
	p.cluster.verifyMark(p.machine, raftID)
	if raftID != 0 {
		// The mark names a Raft ID, so the replica has proved its disk current or replaced its history.
		p.diskLost = false
		if raftID != p.imageRaftID && !p.clockFaulty {
			p.imageRaftID = 0
		}
		p.verifyLastEntry()
	}
}

// verifyLastEntry holds the floor in the newest entry against true time. A
// leader syncs an entry at once, whereas by its commit a small lie has become true.
func (p *process) verifyLastEntry() {
	lastIndex, _ := p.disk.LastIndex()
	entries, err := p.disk.Entries(lastIndex, lastIndex+1, math.MaxUint64)
	if err != nil {
		return
	}
	record, err := storage.DecodeEntryData(entries[0])
	if err != nil {
		p.cluster.recordFailure("decode entry %d of %s: %v", lastIndex, p.name, err)
	}
	if lead := model.Time(record.GetClock().GetEarliestUnixNanos()).Sub(p.cluster.getTrueTime()); lead > 0 {
		p.cluster.recordFailure("the floor in entry %d of %s is %v ahead of true time", lastIndex, p.name, lead)
	}
}

func (p *process) OpenTransfer(source string, request *wire.TransferRequest) (io.ReadCloser, error) {
	c := p.cluster
	p.transferSource = source
	server := drawElement(c, c.findMachines(source)).process
	if server == nil || server.paused || c.network.blocked[link{p.name, source}] || c.network.blocked[link{source, p.name}] {
		return nil, errors.New("the source is unreachable")
	}
	var stream bytes.Buffer
	if err := server.disk.WriteTransfer(&stream, request); err != nil {
		return nil, err
	}
	if c.network.faultRate > 0 && c.drawChance(0.2) {
		c.recordEvent("fault: truncated transfer", p.name)
		stream.Truncate(c.random.IntN(stream.Len()))
	}
	return io.NopCloser(&stream), nil
}
