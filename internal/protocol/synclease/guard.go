package synclease

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// Guard is the sync leases of one replica under one Raft ID. The rest of the protocol uses them only through this interface.
type Guard interface {
	// CheckMembership is called after each apply. It returns an error if current needs sync leases
	// that this Guard cannot provide. The replica must then stop.
	CheckMembership(current *wire.Membership) error
	// IsActive reports whether this replica exchanges sync leases. HasResumableVoter also requires that some voter is known to need them.
	IsActive() bool
	HasResumableVoter() bool

	// StartRound computes the state for the next heartbeats. They may be sent only once a later result of EncodeState is saved.
	StartRound(round Round)
	// EncodeState returns GuardConfig.SavedState for the next process, or nil.
	EncodeState() []byte
	// ListStates returns the states for a heartbeat to node, and ObserveStates takes those of a received one.
	ListStates(node string) []*wire.SyncState
	ObserveStates(from string, states []*wire.SyncState)

	// GetEndorsements returns the endorsements of a message that this replica sends now, which AttachEndorsement adds to envelope.
	GetEndorsements() Endorsements
	AttachEndorsement(node string, envelope *wire.Envelope)
	// DecodeEndorsements returns the endorsements of a received message. encoded may be nil.
	DecodeEndorsements(from string, encoded *wire.Endorsement) Endorsements
	// RequiresEndorsedQuorum reports whether Raft may count a vote or an acknowledgement only as part of an endorsed quorum.
	RequiresEndorsedQuorum(sender Endorsements) bool
	// AdmitRequest reports whether Raft may see message.
	AdmitRequest(from string, sender Endorsements, message *raftpb.Message) bool

	// StartTerm records that this replica has become the leader.
	StartTerm()
	// FilterSuccessors sets leader.NeedsPin, and removes the candidates whose election would stall writes.
	FilterSuccessors(leader *election.LeaderState)

	// IsRestoring reports whether this voter has just returned, and must refuse calls while its leases are restored.
	IsRestoring(now clock.Ticks) bool
	// GetBlockedDuration returns how long interrupted leases have kept this voter and two others from forming a quorum.
	GetBlockedDuration(now clock.Ticks) clock.Ticks
	// ConfirmContinuity takes an operator's statement that no machine had resumed from a memory image by the lease round sentRound.
	ConfirmContinuity(cluster election.Cluster, sentRound uint64)
}

// Campaign is the part of Raft that collects votes.
type Campaign interface {
	// IsVoteHeld reports whether this candidate has a vote of raftID that lacks an endorsed quorum.
	IsVoteHeld(raftID uint64) bool
	// AdvanceCampaign is called in each round of a replica that does not lead. It reports whether no further vote is expected.
	AdvanceCampaign(hasBareMajority bool) bool
	// IsFirstCampaign reports whether at most one term has begun since the replica last knew a leader.
	IsFirstCampaign() bool
	// HasShorterLog reports whether node has asked for a pre-vote in this election with a shorter log than this candidate's.
	HasShorterLog(node string) bool
	// RepeatVoteRequests fetches the present endorsements of the held votes.
	RepeatVoteRequests()
}

// Round is the state of the replica before a set of heartbeats.
type Round struct {
	Tick clock.Ticks
	// ExtraRoundCount is the cluster's extra delay in rounds.
	ExtraRoundCount int
	// CanServe is true if the replica is a full voter, and a quorum has recently answered it.
	CanServe  bool
	HasLeader bool
	// Campaign is nil while Raft is stopped.
	Campaign Campaign
	Quorum   membership.Quorum
	// AcknowledgedIndexes and ClearedIndexes are nil unless the replica leads.
	AcknowledgedIndexes, ClearedIndexes membership.Values
}

// GuardConfig is what a Guard starts from.
type GuardConfig struct {
	// Config.VoterIndex is ignored.
	Config
	Node       string
	SavedState []byte
	// ReadLocal returns the present state of the replica. ReadTime returns only its field Now.
	ReadLocal func() Local
	ReadTime  func() time.Duration
	Logger    *slog.Logger
}

// NewGuard returns the Guard of a replica that has applied the membership current. The caller must then call CheckMembership.
//
// The Raft membership decides whether sync leases run, and not the node list: they are needed for as long as five voters
// decide, even as one half of a joint membership.
func NewGuard(config GuardConfig, current *wire.Membership) Guard {
	base := newObserver(config, current)
	if config.VoterIndex = base.getVoterIndex(config.Node); config.VoterIndex < 0 || len(base.voterNames) != voterCount {
		return base
	}
	local := config.ReadLocal()
	table := NewTable(config.Config, local)
	table.Load(local, config.SavedState)
	return &endingGuard{Guard: &voter{observer: base, config: config, table: table}, config: config}
}

// endingGuard is the Guard of one of five voters, until it has applied the end of a promotion.
//
// The others may not have applied that entry yet. They then count no lease reply of this voter, whose barrier includes
// the entry. It votes for, and follows, only a log with that entry, whose owner needs a quorum of the six too.
type endingGuard struct {
	Guard
	config            GuardConfig
	checkedMembership *wire.Membership
}

func (g *endingGuard) CheckMembership(current *wire.Membership) error {
	if current != g.checkedMembership && len(membership.ListEndorsingNodes(current)) == 0 {
		g.Guard = newObserver(g.config, current)
	}
	g.checkedMembership = current
	return g.Guard.CheckMembership(current)
}

// observer is the Guard of a replica that holds and grants no sync leases: a check replica, or a voter of a membership
// whose quorums overlap in two voters. It still evaluates the endorsements of the others.
type observer struct {
	node      string
	mayResume bool
	// voterNames has the voters that take part in sync leases, in the order of their voter indexes.
	voterNames []string
	// checkedMembership is the latest membership that CheckMembership has accepted.
	checkedMembership *wire.Membership
}

// NewInactiveGuard returns a Guard without sync leases, for the simulator. With it, one memory image can undo a revoke.
func NewInactiveGuard(config GuardConfig, current *wire.Membership) Guard {
	return newObserver(config, current)
}

func newObserver(config GuardConfig, current *wire.Membership) *observer {
	return &observer{node: config.Node, mayResume: config.MayResume, voterNames: membership.ListEndorsingNodes(current)}
}

// getVoterIndex returns -1 unless node takes part in sync leases.
func (o *observer) getVoterIndex(node string) int { return slices.Index(o.voterNames, node) }

func (o *observer) CheckMembership(current *wire.Membership) error {
	if current == o.checkedMembership {
		return nil
	}
	names := membership.ListEndorsingNodes(current)
	if o.mayResume && slices.Contains(names, o.node) && (len(names) != voterCount || !slices.Equal(names, o.voterNames)) {
		return fmt.Errorf("node %s may resume from a memory image, so the voters %v need sync leases, "+
			"which support only %d voters that do not change; the replica started with %v", o.node, names, voterCount, o.voterNames)
	}
	o.checkedMembership = current
	return nil
}

func (o *observer) GetEndorsements() Endorsements { return o.DecodeEndorsements(o.node, nil) }

func (o *observer) DecodeEndorsements(from string, encoded *wire.Endorsement) Endorsements {
	return NewEndorsements(encoded, o.getVoterIndex(from))
}

func (*observer) RequiresEndorsedQuorum(sender Endorsements) bool {
	return sender.Write.IsRequired || sender.Write.ResumableVoters != 0
}

func (*observer) IsActive() bool                                          { return false }
func (*observer) HasResumableVoter() bool                                 { return false }
func (*observer) StartRound(Round)                                        {}
func (*observer) EncodeState() []byte                                     { return nil }
func (*observer) ListStates(string) []*wire.SyncState                     { return nil }
func (*observer) ObserveStates(string, []*wire.SyncState)                 {}
func (*observer) AttachEndorsement(string, *wire.Envelope)                {}
func (*observer) AdmitRequest(string, Endorsements, *raftpb.Message) bool { return true }
func (*observer) StartTerm()                                              {}
func (*observer) FilterSuccessors(*election.LeaderState)                  {}
func (*observer) IsRestoring(clock.Ticks) bool                            { return false }
func (*observer) GetBlockedDuration(clock.Ticks) clock.Ticks              { return 0 }
func (*observer) ConfirmContinuity(election.Cluster, uint64)              {}
