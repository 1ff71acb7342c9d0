// Package continuity keeps a node that has resumed from a memory image out of every majority. It is pure.
//
// Two nodes share a counter, which each increments in turn in its heartbeats (counter.go). While round trips
// complete within a timeout, an image older than that timeout sees a skipped value. After any interruption, a node
// ignores its peer until it holds every write that the peer may have forgotten (link.go). A peer that cannot account
// for the time of a shorter silence is treated alike (comparison.go). spec/continuity.pml is a model of the counter.
package continuity

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/clock"
)

// MinTimeout is the lowest Config.Timeout.
const MinTimeout = 5 * time.Second

// Config configures a Table.
type Config struct {
	Node string
	// Timeout is the longest time for two round trips. A value below MinTimeout selects that.
	Timeout time.Duration
	// HasGenerationCounter says that the process exits when its machine resumes from a memory image.
	HasGenerationCounter bool
	// IsNeverRestored is an operator's declaration that the machine does not resume from one.
	IsNeverRestored bool
	Random          *rand.Rand
}

// Kind classifies a message.
type Kind int

const (
	// Unordered is a message that a heartbeat can overtake.
	Unordered Kind = iota
	// Append is a message that can change the log. It shares an ordered connection with the heartbeats.
	Append
	// Heartbeat is a message whose counter the sender has saved.
	Heartbeat
)

// Table holds a node's links to its peers. It is not safe for concurrent use.
type Table struct {
	config Config
	timer  timer
	tick   clock.Ticks

	// peerNames has the keys of links, with the voters first. voterLinks has the links of those.
	links      map[string]*link
	peerNames  []string
	voterLinks []*link
	// nonvotingNodes lack a vote in the applied membership.
	nonvotingNodes []string
	// extraDelay is by how much a round trip to the farthest voter exceeds what the timeouts allow for.
	extraDelay clock.Ticks

	confirmedRound uint64
	isRolledBack   bool
	step           witnessStep
	// hostStepAt is the tick that found timer.pendingStep.
	hostStepAt clock.Ticks
	// hasInheritedHostStep is true if the previous process found timer.pendingStep.
	hasInheritedHostStep bool
	// stepBackKeptAt is the last tick at which timer.stepBack was 0, or too few voters ran.
	stepBackKeptAt clock.Ticks
}

// NewTable returns a Table without peers.
func NewTable(config Config, now Sample) *Table {
	config.Timeout = max(config.Timeout, MinTimeout)
	return &Table{config: config, timer: timer{lastTick: now, previousTick: now.Reading}, tick: 1}
}

// SetNodes sets the cluster's nodes. A new peer's link is Interrupted. Two check replicas have no link.
func (t *Table) SetNodes(nodes []*pb.Node) {
	isVoter := slices.ContainsFunc(nodes, func(node *pb.Node) bool { return node.Name == t.config.Node && node.Voter })
	links := map[string]*link{}
	var voterNames, otherNames []string
	t.voterLinks = nil
	for _, node := range nodes {
		if node.Name == t.config.Node || !node.Voter && !isVoter {
			continue
		}
		l := t.links[node.Name]
		if l == nil {
			l = t.newLink(node.Name, 0)
		}
		links[node.Name] = l
		if node.Voter {
			voterNames, t.voterLinks = append(voterNames, node.Name), append(t.voterLinks, l)
		} else {
			otherNames = append(otherNames, node.Name)
		}
	}
	t.links, t.peerNames = links, slices.Concat(voterNames, otherNames)
}

// SetNonvotingNodes sets the names of the nodes that lack a vote in the applied membership.
func (t *Table) SetNonvotingNodes(names []string) { t.nonvotingNodes = names }

// SetExtraDelay gives distant voters that much longer for each round trip that refutes a step of the host clock.
func (t *Table) SetExtraDelay(delay clock.Ticks) { t.extraDelay = delay }

func (t *Table) newLink(node string, minEpoch uint64) *link {
	l := &link{record: record{NodeHash: xxhash.Sum64String(node)}}
	if t.config.Node < node {
		l.Counter.Received = 1
	}
	l.Counter.raiseEpoch(minEpoch, t.config.Random)
	l.restartTimeout(t.timer.total.Timebases)
	return l
}

// ListPeers returns the nodes that need heartbeats. The result must not be modified.
func (t *Table) ListPeers() []string { return t.peerNames }

// ListVoters returns the other voters. The result must not be modified.
func (t *Table) ListVoters() []string { return t.peerNames[:len(t.voterLinks)] }

// Tick must be called every clock.TickInterval. It reports whether the machine was just stopped for longer than the timeout.
func (t *Table) Tick(now Sample, hasQuorum bool) (wasStopped bool) {
	t.tick++
	t.evaluateHostStep()
	t.expireStepBack()
	stall := t.timer.recordTick(now)
	t.evaluateMissedTime(hasQuorum)
	return stall > t.config.Timeout
}

// GetHeader returns the header of a message to node. A heartbeat may leave only once a later result of EncodeState is saved.
func (t *Table) GetHeader(node string, now Sample) Header {
	// No link has the epoch 0, so the recipient ignores this header.
	header := Header{Counter: 1}
	if l := t.links[node]; l != nil {
		header = l.Counter.getHeader()
	}
	header.RunTime = t.timer.getInstant(now).RunTime
	header.NeverResumes = t.config.HasGenerationCounter || t.config.IsNeverRestored
	return header
}

// ObserveMessage records the header of a message from node, and reports whether Raft
// and the leases may act on that message. sentRound is this process's latest lease round.
func (t *Table) ObserveMessage(node string, header Header, kind Kind, sample Sample, sentRound uint64) bool {
	l := t.links[node]
	if l == nil {
		return false
	}
	now := event{instant: t.timer.getInstant(sample), tick: t.tick, sentRound: sentRound, hasPendingStep: t.timer.getPendingStep(sample) > 0}
	if t.isExpired(l, now.Timebases) {
		l.markInterrupted()
	}
	isValid := t.observeHeader(l, header, kind, now)
	// A check replica is part of no majority, so its image can undo nothing.
	isExempt := l.neverResumes || !slices.Contains(t.voterLinks, l)
	isTrusted := l.State == Trusted && t.tick > l.ignoredUntil && !now.hasPendingStep
	return (isExempt || isValid && isTrusted) && !t.isRolledBack && !t.HasUnexplainedStep()
}

// observeHeader reports whether header continues the link.
func (t *Table) observeHeader(l *link, header Header, kind Kind, now event) bool {
	l.neverResumes = header.NeverResumes
	if l.Counter.hasForgottenEpoch(header) {
		t.ObserveRollback()
		return false
	}
	t.matchEpochs(l, header, now.Timebases)
	order := l.Counter.compareHeader(header)
	if order == unrelated {
		return false
	}
	if order == skipped {
		t.ObserveRollback()
		return false
	}
	if l.hasAnchor() {
		t.compareRunTime(l, header, now)
	}
	if order == incremented && kind == Heartbeat {
		t.recordIncrement(l, header, now)
	}
	return !t.isBehind(l) && (order != outdated || kind != Append)
}

// ObserveConfirmedRound records that a majority has answered round.
func (t *Table) ObserveConfirmedRound(round uint64) {
	t.confirmedRound = max(t.confirmedRound, round)
}

// HasUntrustedVoter reports whether the link to some voter is Connected.
func (t *Table) HasUntrustedVoter() bool {
	return t.countVoters(func(l *link) bool { return l.State == Connected }) > 0
}

// TrustPeers trusts the voters that connected before this process sent the round after sentRound.
func (t *Table) TrustPeers(sentRound uint64) {
	for _, l := range t.voterLinks {
		if l.State == Connected && l.connectedRound <= sentRound {
			l.State = Trusted
		}
	}
}

// RestoreTrust trusts a node of ListVoters if it connected before this process sent round.
// Its messages count from delay after it connected.
func (t *Table) RestoreTrust(voter string, round uint64, delay clock.Ticks) {
	if l := t.links[voter]; l.State == Connected && l.connectedRound < round {
		l.State, l.ignoredUntil = Trusted, l.connectedAt+delay
	}
}

// GetState returns the state of the link to a node of ListVoters, and the time since it last became Connected.
func (t *Table) GetState(voter string) (state State, age clock.Ticks) {
	l := t.links[voter]
	if l.neverResumes {
		return Trusted, 0
	}
	return l.State, t.tick - l.connectedAt
}

// ObserveRollback records proof that this node has forgotten part of its history.
func (t *Table) ObserveRollback() { t.isRolledBack = true }

// IsRolledBack reports whether the node must mark its disk as old. It must send no heartbeat until ResetLinks.
func (t *Table) IsRolledBack() bool { return t.isRolledBack }

// ResetLinks interrupts every link, once the node has marked its disk as old.
func (t *Table) ResetLinks() {
	for _, node := range t.peerNames {
		l := t.links[node]
		*l = *t.newLink(node, l.Counter.Epoch)
	}
	t.isRolledBack, t.step.isExplained = false, true
}
