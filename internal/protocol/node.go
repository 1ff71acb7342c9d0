package protocol

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/forwarder"
	"polaris.example/grantd/internal/protocol/localdisk"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/protocol/synclease"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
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
	// TrustRecord, if set, is a committed record. It takes precedence over Nodes, and over an older record on the disk.
	TrustRecord *pb.TrustRecord
	// MayFreeze says that the host can stop both local timebases unnoticed.
	// Only checks with a caller timebase then use leases, and only if canUseCallerClocks.
	MayFreeze bool
	// HasIndependentCallers says that no caller's clock stops together with this machine's.
	HasIndependentCallers bool
	// Zone and ConfirmerCount are the settings of the same names.
	Zone           string
	ConfirmerCount int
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
}

// NodeOptions is what a Node starts from.
type NodeOptions struct {
	// SaveStagedNodes gets the pending replacements whenever they change, and must not block. StagedNodes is what it has last stored.
	SaveStagedNodes func([]*wire.StagedNode)
	StagedNodes     []*wire.StagedNode
	Config
	Environment Environment
	// Disk must have been opened with state.Options.Incarnation set to Incarnation.
	Disk *storage.Disk
	// RoundRequests is nil unless a check process requests rounds too.
	RoundRequests *check.RoundRequests
	// Incarnation is nonzero, and random for each process start.
	Incarnation uint64
	// Links is what Environment.WriteLinks left in the witness page.
	Links continuity.SavedState
	// Mark is the disk mark found in the witness page; nil if there was none.
	Mark      []byte
	SavedMark recovery.SavedMark
	Random    *rand.Rand
	Verify    evidence.Verifier
	// NewSyncGuard is nil outside the simulator, which selects synclease.NewGuard.
	NewSyncGuard func(synclease.GuardConfig, *wire.Membership) synclease.Guard
}

// Node is the protocol state of one replica process. Every call but those of its Checker
// belongs to one thread, and must be followed by Flush.
type Node struct {
	*check.Checker
	views        *check.Publisher
	config       Config
	environment  Environment
	incarnation  uint64
	random       *rand.Rand
	logger       *slog.Logger
	newSyncGuard func(synclease.GuardConfig, *wire.Membership) synclease.Guard

	tick     clock.Ticks
	clocks   *timekeeper
	links    *linkTable
	disk     localdisk.Disk
	diskWork *localdisk.Scheduler

	// machine and summary are the applied state that this thread knows of. The
	// machine itself may be ahead. It is nil while an image is installed.
	machine *state.Machine
	summary *tables.Summary
	// loadedIndex is the lowest index as of which the check index can answer.
	loadedIndex     uint64
	nodes           []*pb.Node
	peers           peers.Table
	trust           *trustDriver
	discoveryDigest discoveryDigestCache
	// delays is recomputed at each tick.
	delays peers.ExtraDelays
	// nonvotingNodes is membership.ListNonvotingNodes as of summary.
	nonvotingNodes []string

	phase phase
	// stopping is true during a graceful stop, which can begin in any phase.
	stopping bool
	driver   *recoveryDriver
	// member is nil unless the replica has a Raft ID.
	member        *raftMember
	roundRequests *check.RoundRequests
	// sentRound is the highest lease round of this process.
	sentRound uint64
	// probeSequence counts the probes of the local witness.
	probeSequence uint64
	parent        Parent
	forwarder     *forwarder.Forwarder

	capacityScarce bool
	resourcesLow   bool
	// isDiskTight is the argument of SetDiskTight.
	isDiskTight        bool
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
	options.MaxFloorAge = cmp.Or(options.MaxFloorAge, recovery.DefaultMaxFloorAge)
	if options.NewSyncGuard == nil {
		options.NewSyncGuard = synclease.NewGuard
	}
	n := &Node{
		config:       options.Config,
		environment:  options.Environment,
		incarnation:  options.Incarnation,
		random:       options.Random,
		logger:       options.Logger,
		newSyncGuard: options.NewSyncGuard,
		tick:         1,
		disk:         localdisk.NewDisk(options.Disk, options.SavedMark, options.Environment, options.Logger),
		peers:        peers.Table{},
		forwarder:    forwarder.New(options.Incarnation),
	}
	n.roundRequests = cmp.Or(options.RoundRequests, &check.RoundRequests{})
	n.Checker, n.views = check.NewChecker(options.Environment.ReadClocks, n.roundRequests)
	n.parent.node = n
	n.diskWork = localdisk.NewScheduler(n.disk, n.tick)
	n.driver, n.trust = newRecoveryDriver(n), newTrustDriver(n, options)
	n.links = newLinkTable(options)
	n.clocks = newTimekeeper(options, n.links.Table)
	n.adoptDiskState()
	n.driver.verifyDisk(options.Mark, options.SavedMark, n.links.loadPage(options))
	n.links.savePage(nil)
	n.publishView()
	return n
}

func (n *Node) setSummary(summary *tables.Summary) {
	if n.summary == nil || n.summary.Membership != summary.Membership {
		n.nonvotingNodes = membership.ListNonvotingNodes(summary.Membership)
		n.links.SetNonvotingNodes(n.nonvotingNodes)
	}
	n.summary, n.clocks.floor = summary, summary.Floor
	n.trust.updateNodes()
}

// Tick advances every timer by TickInterval.
func (n *Node) Tick() {
	n.tick++
	n.delays = n.peers.GetExtraDelays(n.tick)
	n.forwarder.ExtraDelay = n.delays.Own.ToTicks()
	n.clocks.tracker.ExtraDelay = n.delays.Cluster.ToDuration()
	n.clocks.advanceTimers(n.tick, n.sentRound)
	// While an image is installed, the save of the baseline waits for a lock, and not for the disk.
	n.diskWork.Tick(n.tick, n.clocks.isSavingBaseline && n.machine != nil)
	n.tickLinks()
	n.clocks.detectFreeze()
	if n.member != nil {
		n.member.advanceTimers()
	}
	if n.phase != phaseStarting && n.tick%recoveryInterval == 0 {
		local := n.driver.getRecoveryInput()
		n.peers.ObserveApplyProgress(n.tick, local.LastIndex)
		n.driver.recovery.Tick(local)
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
	n.trust.advanceTimers()
}

// Submit starts the validated writes of one call, at most 65,536 of them.
// It calls done once, on the Node's thread, with released results or an error.
func (n *Node) Submit(caller *wire.Caller, writes []*pb.Write, done func([]*pb.WriteResult, *apierror.Error)) {
	n.SubmitWithRetries(caller, writes, nil, done)
}

// SubmitWithRetries is Submit for writes of which those in retries have a recorded outcome, so that no shortage refuses them.
func (n *Node) SubmitWithRetries(
	caller *wire.Caller, writes []*pb.Write, retries map[*pb.Write]bool, done func([]*pb.WriteResult, *apierror.Error),
) {
	if refusal := n.GetView().Refusal; refusal != nil || len(writes) == 0 {
		done(nil, refusal)
		return
	}
	if refusal := checkResources(n, writes, retries); refusal != nil {
		submitRevocations(n, caller, writes, retries, refusal, done)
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
		n.environment.ScheduleEvent(at-now+(at-now)/timerMarginDivisor, func() {})
	}
}

// ObservePoll records the result of polling the local witness.
func (n *Node) ObservePoll(poll clock.Poll) {
	if poll.IsProbe {
		n.clocks.observeProbe(poll)
	} else {
		// A new boot can mean that the machine was resumed from a memory image.
		if poll.BootID != n.clocks.witnessBootID && n.member != nil {
			n.member.leases.ReturnLeases()
		}
		n.clocks.observePoll(poll, n.tick, n.sentRound)
	}
	if n.member != nil {
		n.member.sendProbedReplies()
	}
}

// Receive handles a message from the authenticated node from.
func (n *Node) Receive(from string, envelope *wire.Envelope) {
	if !n.admitFormat(from, migration.DecodeFormat(envelope.SupportedFormat)) {
		return
	}
	peer := n.peers.GetPeer(from)
	peer.HeardAt, peer.ResourcesLow = n.tick, envelope.ResourcesLow
	peer.CapacityScarce = envelope.CapacityScarce
	isTrusted := n.observeLinkHeader(from, envelope)
	switch body := envelope.Body.(type) {
	case *wire.Envelope_RecoveryProbe:
		if body.RecoveryProbe.Challenge != 0 {
			peer.ProbedAt = n.tick
		}
		if n.phase != phaseStarting {
			status := n.driver.recovery.HandleProbe(n.driver.getRecoveryInput(), from, envelope.FromIncarnation, body.RecoveryProbe)
			n.trust.completeStatus(status)
			n.queueEnvelope(from, &wire.Envelope{Body: &wire.Envelope_RecoveryStatus{RecoveryStatus: status}})
		}
	case *wire.Envelope_RecoveryStatus:
		n.trust.observeStatus(from, body.RecoveryStatus)
		n.driver.measureRoundTrip(peer, body.RecoveryStatus)
		n.driver.recovery.HandleStatus(from, body.RecoveryStatus)
	default:
		// Raft ignores the addressee of a message, so identities are fenced here.
		if n.member == nil || envelope.ToRaftId != n.member.RaftID || n.driver.fork.isPending {
			return
		}
		isForked := n.member.detectFork(from, envelope)
		if isTrusted && !isForked && n.member.missedTime == nil {
			n.member.observePeerDigest(envelope)
			n.member.handleEnvelope(from, envelope)
		}
	}
}

func (n *Node) queueEnvelope(node string, envelope *wire.Envelope) {
	envelope.SupportedFormat, envelope.ResourcesLow = uint32(migration.LatestFormat), n.resourcesLow
	envelope.CapacityScarce = n.capacityScarce
	if node != n.config.Node {
		n.links.attachHeader(node, envelope)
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
		n.diskWork.StartQueuedAction()
		n.publishView()
		if n.member != nil && n.member.divergence.MayHaveDiverged() {
			n.forwarder.FailWrites()
		} else if n.member != nil {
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

// GetTimeBounds returns the bounds by which credentials are judged during a clock outage. Any thread may call it.
func (n *Node) GetTimeBounds() model.TimeBounds { return *n.clocks.timeBounds.Load() }

// getCluster returns the present tick, and what the replica knows of the other nodes.
func (n *Node) getCluster() election.Cluster {
	return election.Cluster{
		Now: n.tick, Self: n.config.Node, Nodes: n.nodes, NonvotingNodes: n.nonvotingNodes, Peers: n.peers,
		ExtraDelay: n.delays.Cluster.ToTicks(),
	}
}
