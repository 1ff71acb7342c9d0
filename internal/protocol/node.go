package protocol

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/protocol/forwarder"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// Config is the static configuration of a replica.
type Config struct {
	ClusterID string
	Node      string
	// Nodes and Admins found a new cluster. Once it has state, its replicated
	// node list and roles apply; Nodes then serves only a node without usable data.
	Nodes  []*pb.Node
	Admins []string
	// NodesAsOf, if set, is the floor at which Nodes was the replicated list.
	NodesAsOf time.Time
	// MayFreeze says that the host can stop both local timebases unnoticed.
	// Only checks with a caller timebase then use leases, and only if canUseCallerClocks.
	MayFreeze bool
	// HasIndependentCallers says that no caller's clock stops together with this machine's.
	HasIndependentCallers bool
	// DisableLeases makes every check take a quorum round. Writes then neither
	// wait for the farthest replica nor stall when one dies. It is off because
	// each check costs a round trip to another site; turn it on if checks are
	// rare and revoke latency matters most. See journal/decisions/read-path.md.
	DisableLeases bool
	// HasGenerationCounter says that the process exits when its machine resumes from a memory image.
	HasGenerationCounter bool
	MaxUncertainty       time.Duration
	// SnapshotsNeverRestored and SavedMarkBeyondRestore are the operator's declarations. With either, a recent floor verifies the disk.
	SnapshotsNeverRestored, SavedMarkBeyondRestore bool
	// MaxFloorAge is the age up to which a floor is recent, and
	// the longest silence after which a peer is still trusted. 0 selects the default.
	MaxFloorAge time.Duration
	Logger      *slog.Logger
	// OmitsSyncLeases is nil outside the simulator. There it turns sync leases off while it is true for the applied
	// index, to test the rules whose absence they would mask. Without sync leases, one memory image can undo a revoke.
	OmitsSyncLeases func(appliedIndex uint64) bool
}

// NodeOptions is what a Node starts from.
type NodeOptions struct {
	Config
	Environment Environment
	// Disk must have been opened with state.Options.Incarnation set to Incarnation.
	Disk *storage.Disk
	// Incarnation is nonzero, and random for each process start.
	Incarnation uint64
	// Links is what Environment.WriteLinks left in the witness page.
	Links continuity.SavedState
	// Mark is the disk mark found in the witness page; nil if there was none.
	Mark      []byte
	SavedMark recovery.SavedMark
	Random    *rand.Rand
	Verify    evidence.Verifier
}

// Node is the protocol state of one replica process. Every call but those of its Checker
// belongs to one thread, and must be followed by Flush.
type Node struct {
	*check.Checker
	views       *check.Publisher
	environment Environment
	config      Config
	disk        markedDisk
	incarnation uint64
	random      *rand.Rand
	logger      *slog.Logger

	tick      clock.Ticks
	timebases clock.Timebases
	tracker   *clock.Tracker
	// estimate is nil when it must be recomputed.
	estimate      *clock.Estimate
	witnessBootID uint64
	// hasFrozen is true once the voters have shown a freeze that MayFreeze denies.
	hasFrozen bool
	// stepRecoverySubject is that of the status while the tracker has an unconfirmed step.
	stepRecoverySubject string
	// polledAt is the tick of the local witness's last answer.
	polledAt clock.Ticks
	// isSavingBaseline is true while that task runs.
	isSavingBaseline bool
	// baselineBootID is the witness boot in the baseline that this process last saved.
	baselineBootID uint64
	timeLowerBound atomic.Int64

	links *continuity.Table
	// savedLinks is the result of links.EncodeState that the witness page has.
	savedLinks []byte
	// savedSyncLeases is the previous process's, until a member has loaded it.
	savedSyncLeases []byte
	// quorumLostAt is the latest tick at which the node had a quorum, or no Raft ID.
	quorumLostAt clock.Ticks
	fork         forkState

	// machine and summary are the applied state that this thread knows of. The
	// machine itself may be ahead. It is nil while an image is installed.
	machine *state.Machine
	summary *tables.Summary
	// loadedIndex is the lowest index as of which the check index can answer.
	loadedIndex uint64
	// inheritedIndex is the end of the log at the start of the process. Earlier processes have applied no later entry.
	inheritedIndex uint64
	nodes          []*pb.Node
	peers          peers.Table
	// peerNodeList is the newest node list in a recovery status. nodes is the newer of it and the stored one.
	peerNodeList nodeList
	staging      staging
	// syncedNodes is the newest in a recovery status, which includes this node's own.
	syncedNodes *wire.SyncedNodes

	recovery *recovery.Machine
	driver   recoveryDriver
	// member is nil unless the replica is current.
	member *raftMember
	// isDiskProved is true if this boot has run Raft on the disk, and nothing suggests a rollback since.
	isDiskProved bool
	// retirementCause says why the node gave up its latest Raft ID.
	retirementCause string
	// sentRound is the highest lease round of this process.
	sentRound uint64
	parent    Parent
	forwarder *forwarder.Forwarder
	diskWork  diskWork

	started, stopping  bool
	resourcesLow       bool
	isFlushRateLimited bool
	// wakeupAt is the lease clock at the latest wakeup that was scheduled.
	wakeupAt time.Duration
	// outbox holds messages until the View that they presuppose is published.
	outbox []outgoingMessage
}

type outgoingMessage struct {
	node     string
	envelope *wire.Envelope
}

// NewNode returns a Node that has begun to verify its disk.
func NewNode(options NodeOptions) *Node {
	savedBaseline, err := options.Disk.LoadBaseline()
	if err != nil {
		options.Logger.Warn("cannot load the clock's baseline; taking another voter's", "error", err)
	}
	markedCommit := options.SavedMark.Commit
	if options.SavedMark.HasOtherKey {
		// The machine that saved it may have committed more since.
		markedCommit = model.LogPosition{}
	}
	options.MaxFloorAge = cmp.Or(options.MaxFloorAge, recovery.DefaultMaxFloorAge)
	n := &Node{
		config:      options.Config,
		environment: options.Environment,
		disk: markedDisk{
			Disk: options.Disk, environment: options.Environment, logger: options.Logger, markedCommit: &markedCommit,
		},
		incarnation: options.Incarnation,
		random:      options.Random,
		logger:      options.Logger,
		tick:        1,
		hasFrozen:   savedBaseline.GetFreezeDetected() && !options.MayFreeze,
		peers:       peers.Table{},
		forwarder:   forwarder.New(options.Incarnation),
		tracker: clock.NewTracker(clock.TrackerConfig{
			ClusterID: options.ClusterID, Node: options.Node, MaxUncertainty: options.MaxUncertainty, Verify: options.Verify,
			SavedBaseline: savedBaseline, MinImageAge: options.getMinImageAge(),
		}),
	}
	n.Checker, n.views = check.NewChecker(options.Environment.ReadClocks)
	n.parent.node = n
	n.driver = recoveryDriver{n}
	n.recovery = recovery.NewMachine(options.Node, options.Incarnation, options.Random, n.driver)
	n.links = continuity.NewTable(continuity.Config{
		Node: options.Node, Timeout: options.MaxFloorAge, Random: options.Random,
		HasGenerationCounter: options.HasGenerationCounter, IsNeverRestored: options.SavedMarkBeyondRestore,
	}, n.readSample())
	n.adoptDiskState()
	n.inheritedIndex, _ = n.disk.getLogPosition()
	wasDiskProved := n.loadLinks(options)
	n.driver.verifyDisk(options.Mark, options.SavedMark, wasDiskProved)
	n.saveLinks()
	n.publishView()
	return n
}

// adoptDiskState reads the applied state after a change of the disk that did not go through Raft.
func (n *Node) adoptDiskState() {
	n.machine = n.disk.GetMachine()
	n.setSummary(n.machine.GetSummary())
	n.loadedIndex = n.summary.Index
}

func (n *Node) setSummary(summary *tables.Summary) {
	n.summary = summary
	n.updateNodes()
}

// Tick advances every timer by TickInterval.
func (n *Node) Tick() {
	n.tick++
	n.timebases.Tick(n.environment.ReadClocks(), TickInterval)
	n.estimate = nil
	n.tickBaseline()
	n.expireWitnessAnswer()
	// While an image is installed, the save waits for a lock.
	if !n.isSavingBaseline || n.machine == nil {
		n.diskWork.baselineIdleAt = n.tick
	}
	n.tickLinks()
	n.detectFreeze()
	if n.member != nil {
		n.member.advanceTimers()
	}
	if n.started && n.tick%recoveryInterval == 0 {
		n.recovery.Tick(n.driver.getRecoveryInput())
	}
	if n.tick%compactionInterval == 0 {
		n.startCompaction()
	}
	if n.member != nil {
		n.forwarder.Tick(n.tick, n.member.getLeaderSender())
	} else {
		// The results under a previous Raft ID are not ordered against the next one's released index.
		n.forwarder.FailWrites()
	}
	n.commitStagedNode()
}

// Submit starts the validated writes of one call, at most 65,536 of them.
// It calls done once, on the Node's thread, with released results or an error.
func (n *Node) Submit(caller *wire.Caller, writes []*pb.Write, done func([]*pb.WriteResult, *apierror.Error)) {
	if refusal := n.GetView().Refusal; refusal != nil || len(writes) == 0 {
		done(nil, refusal)
		return
	}
	if refusal := checkResources(n, writes); refusal != nil {
		submitRevocations(n, caller, writes, refusal, done)
		return
	}
	n.forwarder.AddWrites(n.tick, caller, writes, done)
}

// EndCooldown lets the next Flush do rate-limited work.
func (n *Node) EndCooldown() { n.isFlushRateLimited = false }

// requestWakeup arranges a Flush at or before the time at on the lease clock. Each Flush must repeat its request.
func (n *Node) requestWakeup(now, at time.Duration) {
	if n.wakeupAt <= now || at < n.wakeupAt {
		n.wakeupAt = at
		n.environment.ScheduleFlush(at - now + (at-now)/timerMarginDivisor)
	}
}

// ObservePoll records the result of polling the local witness.
func (n *Node) ObservePoll(poll clock.Poll) {
	// A new boot can mean that the machine was resumed from a memory image.
	if poll.BootID != n.witnessBootID && n.member != nil {
		n.member.leases.ReturnLeases()
	}
	n.witnessBootID, n.polledAt = poll.BootID, n.tick
	n.tracker.LoadBaseline(n.environment.GetWitnessBoot())
	// Until the voters have explained a step, the old baseline is what shows it.
	if !n.links.HasUnexplainedStep() {
		n.tracker.AdoptReplacement()
	}
	n.tracker.ObserveLocal(poll, n.summary.Floor)
	n.updateWitnessAhead()
	n.estimate = nil
}

func (n *Node) getEstimate() *clock.Estimate {
	if n.estimate == nil {
		n.estimate = n.tracker.GetEstimate(n.environment.ReadClocks(), n.summary.Floor)
	}
	return n.estimate
}

// getLeaseClock returns the clock that granted leases run on.
func (n *Node) getLeaseClock() time.Duration { return n.timebases.Advance(n.environment.ReadClocks()) }

// Receive handles a message from the authenticated node from.
func (n *Node) Receive(from string, envelope *wire.Envelope) {
	if !n.admitFormat(from, tables.DecodeFormat(envelope.SupportedFormat)) {
		return
	}
	peer := n.peers.GetPeer(from)
	peer.HeardAt, peer.ResourcesLow = n.tick, envelope.ResourcesLow
	isTrusted := n.observeLinkHeader(from, envelope)
	switch body := envelope.Body.(type) {
	case *wire.Envelope_RecoveryProbe:
		if body.RecoveryProbe.Challenge != 0 {
			peer.ProbedAt = n.tick
		}
		if n.started {
			status := n.recovery.HandleProbe(n.driver.getRecoveryInput(), from, envelope.FromIncarnation, body.RecoveryProbe)
			n.attachNodeList(status)
			n.queueEnvelope(from, &wire.Envelope{Body: &wire.Envelope_RecoveryStatus{RecoveryStatus: status}})
		}
	case *wire.Envelope_RecoveryStatus:
		n.observeNodeList(from, body.RecoveryStatus)
		n.recovery.HandleStatus(from, body.RecoveryStatus)
	default:
		// Raft ignores the addressee of a message, so identities are fenced here.
		if n.member == nil || envelope.ToRaftId != n.member.raftID || n.fork.isPending {
			return
		}
		isForked := n.member.detectFork(from, envelope)
		if isTrusted && !isForked {
			n.member.observePeerDigest(envelope)
			n.member.handleEnvelope(from, envelope)
		}
	}
}

func (n *Node) queueEnvelope(node string, envelope *wire.Envelope) {
	envelope.SupportedFormat, envelope.ResourcesLow = uint32(tables.LatestFormat), n.resourcesLow
	if node != n.config.Node {
		n.attachLinkHeader(node, envelope)
	}
	n.outbox = append(n.outbox, outgoingMessage{node: node, envelope: envelope})
}

// Flush does the work that the preceding calls made due. It publishes the View
// before it sends anything: a progress report or a lease return is a promise
// about what every later check will see.
func (n *Node) Flush() {
	n.parent.expirePromises()
	for pending := true; pending; {
		if n.member != nil {
			n.member.flushPendingWork()
		}
		n.startDiskAction()
		n.publishView()
		if n.member != nil {
			n.forwarder.AcknowledgeWrites(n.member.leases.GetAcknowledgedIndex())
		}

		outbox := n.outbox
		n.outbox, pending = nil, false
		for _, message := range outbox {
			if message.node == n.config.Node {
				n.Receive(message.node, message.envelope)
				pending = true
			} else {
				n.environment.Send(message.node, message.envelope)
			}
		}
	}
}

// BeginStop starts a graceful stop: the replica refuses checks, returns its
// leases and hands over leadership. It keeps voting and granting until it exits.
func (n *Node) BeginStop() {
	n.stopping = true
	if n.member != nil {
		n.member.leases.ReturnLeases()
		if n.member.isLeader() {
			n.member.leadership.evaluateHandover()
		}
	}
}

// CanStop reports whether a graceful stop has nothing left to wait for.
func (n *Node) CanStop() bool {
	return n.forwarder.IsIdle() && n.parent.ledger.IsEmpty() && (n.member == nil || !n.member.isLeader())
}

var errTimebasesDead = apierror.New(apierror.ClockEvidenceStale, "the host clock and the witness counter have both stopped")

// getClockFailure returns nil if the replica has a decision interval now.
func (n *Node) getClockFailure() *apierror.Error {
	if n.timebases.IsDead() {
		return errTimebasesDead
	}
	_, failure := n.getEstimate().GetInterval(n.environment.ReadClocks(), 0, n.summary.Floor)
	return failure
}
