// Package synclease keeps one memory image that no node can detect from undoing a decision. It is pure.
//
// An image has forgotten its latest votes, acknowledgements and leases. That matters only if it is the one voter that
// two quorums share. Both then have three voters, and each such triple is the other's rival. So four voters always
// decide, and three only if each of their messages endorses that triple (membership.Endorsement).
//
// A sync lease against a triple is a member's promise to a voter outside it, to endorse no write of that triple for
// HeldDuration. A voter endorses the reads of a triple while it has held the leases of both other members against their
// rivals without interruption (holder.go). It endorses the writes once it has pinned the triple: it has seen that all the
// leases against it have expired. A pin outlasts any interruption, and ends when the voter grants such a lease (grantor.go).
//
// spec/synclease.pml is a model of this package.
package synclease

import (
	"cmp"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

const (
	// HeldDuration is how long a holder uses a lease, from sending the request.
	HeldDuration = time.Second
	// honoredDuration is how long a grantor honors it, from receiving the request.
	honoredDuration = HeldDuration + 10*time.Millisecond

	// retainedRoundCount bounds how late an answer may arrive. It spans HeldDuration.
	retainedRoundCount = 20
	// maxSilentRoundCount is the number of rounds for which the latest answer of a peer selects triples and leaders.
	maxSilentRoundCount = 8
)

// Position identifies a log entry. Index 0 stands for the first entry of Term.
type Position struct{ Term, Index uint64 }

func (p Position) hasReached(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) >= 0
}

// Config identifies one process of a voter under one Raft ID.
type Config struct {
	VoterIndex          int
	RaftID, Incarnation uint64
	// MayResume is true if this machine can resume from a memory image unnoticed.
	MayResume bool
	Timebases *clock.Timebases
}

// Local is the state of this voter at the time of a call.
type Local struct {
	// Now is the clock that held leases run on. It follows the faster timebase, and continues across restarts.
	Now time.Duration
	// LeaseClock is a result of Config.Timebases.Advance.
	LeaseClock time.Duration
	// Promised is at or after every term that this voter has voted in, and every entry that it has acknowledged.
	Applied, Promised Position
	Membership        *wire.Membership
}

type peer struct {
	// state is the peer's latest message, or nil. honoredUntil is the end of a lease for its request.
	state        *wire.SyncState
	honoredUntil time.Duration
	// These are the rounds in which an answer last arrived on any path, and any state without a relay.
	answeredAt, heardAt uint64
	// repeatCount is the number of consecutive states that have answered no new round.
	repeatCount int
	heldLeases
}

// Table holds the sync leases of one voter. It is not safe for concurrent use.
type Table struct {
	config       Config
	self, others Voters
	ownTriples   Triples
	peers        [voterCount]peer
	isNeeded     bool
	// resumable has the other voters whose latest state, to this process or an earlier one, said that they may resume.
	resumable Voters

	round  uint64
	sentAt [retainedRoundCount]time.Duration

	holder
	grantor
	confirmation
}

// NewTable returns a Table that holds no lease. It honors those that a previous process may have granted.
func NewTable(config Config, local Local) *Table {
	self := Voters(1) << config.VoterIndex
	t := &Table{
		config:     config,
		self:       self,
		others:     allVoters &^ self,
		ownTriples: selectTriples(config.VoterIndex),
		isNeeded:   config.MayResume,
	}
	t.barrier, t.expiryID = local.Promised, config.Incarnation
	for index, members := range tripleMembers {
		for holderIndex := range listIndexes(allVoters &^ members) {
			t.honoredUntil[index][holderIndex] = config.Timebases.GetDeadline(local.LeaseClock, honoredDuration)
		}
	}
	return t
}

// IsNeeded reports whether this voter may resume or has received a state. Until then it sends no state and no endorsement.
func (t *Table) IsNeeded() bool { return t.isNeeded }

// MayResume reports whether the latest state of the voter voterIndex says so. voterIndex may be -1.
func (t *Table) MayResume(voterIndex int) bool {
	return voterIndex >= 0 && t.resumable&(1<<voterIndex) != 0
}

// HasResumableVoter reports whether some voter is known to require endorsements.
func (t *Table) HasResumableVoter() bool {
	return t.IsNeeded() && (t.config.MayResume || t.resumable != 0)
}

func (t *Table) isRecent(round uint64) bool {
	return round != 0 && t.round-round <= maxSilentRoundCount
}

// getRecentState returns nil unless the voter voterIndex has recently answered.
func (t *Table) getRecentState(voterIndex int) *wire.SyncState {
	if p := &t.peers[voterIndex]; t.isRecent(p.answeredAt) {
		return p.state
	}
	return nil
}

func (t *Table) getHeardVoters() (heard Voters) {
	for index := range listIndexes(t.others) {
		if t.isRecent(t.peers[index].heardAt) {
			heard |= 1 << index
		}
	}
	return heard
}

// GetLinkedVoters returns this voter and those with which it has a link in both directions.
func (t *Table) GetLinkedVoters() Voters {
	linked := t.self
	for index := range listIndexes(t.getHeardVoters()) {
		if Voters(t.getRecentState(index).GetHeardVoters())&t.self != 0 {
			linked |= 1 << index
		}
	}
	return linked
}

// StartRound returns this voter's next state. It may be sent only once a later result of Encode is saved.
func (t *Table) StartRound(local Local, demand Demand) *wire.SyncState {
	t.round++
	t.sentAt[t.round%retainedRoundCount] = local.Now
	t.updateAbandoned(local)
	returned := t.returnLeases()
	t.restoreLeases(local)
	t.updateGrants(local, demand)
	state := &wire.SyncState{
		VoterIndex: uint32(t.config.VoterIndex), RaftId: t.config.RaftID, Incarnation: t.config.Incarnation, Round: t.round,
		AnsweredIncarnations: make([]uint64, voterCount), AnsweredRounds: make([]uint64, voterCount),
		HeardVoters: uint32(t.getHeardVoters()), LinkedVoters: uint32(t.GetLinkedVoters()),
		MayResume: t.config.MayResume, CanVote: local.canVote(t.config.RaftID),
		GrantedTriples: uint32(t.ownTriples &^ t.withheld), ExpiredTriples: uint32(t.expired), ExpiryId: t.expiryID,
		ReadTriples: uint32(t.getReadTriples()), BarrierTerm: t.barrier.Term, BarrierIndex: t.barrier.Index,
		RequestedTriple: uint32(t.requested), LeadsFourVoters: demand.leadsFourVoters(),
		ReturnedTriples: uint32(returned), GrantedVoters: uint32(t.holders), TimebasesDisagree: t.config.Timebases.HasDisagreement(),
	}
	for index, p := range &t.peers {
		state.AnsweredIncarnations[index], state.AnsweredRounds[index] = p.state.GetIncarnation(), p.state.GetRound()
	}
	return state
}

func (l Local) canVote(raftID uint64) bool {
	return membership.FindMember(l.Membership, raftID).GetRole() == wire.Member_VOTER
}

// ListRelayedStates returns the states of the voters that this one hears, and the voter voterIndex does not.
func (t *Table) ListRelayedStates(voterIndex int) (states []*wire.SyncState) {
	if recipient := t.getRecentState(voterIndex); recipient != nil {
		for index := range listIndexes(t.getHeardVoters() &^ Voters(recipient.HeardVoters) &^ (1 << voterIndex)) {
			states = append(states, t.peers[index].state)
		}
	}
	return states
}

// ObserveState records a state that the voter senderIndex has sent or relayed.
func (t *Table) ObserveState(local Local, senderIndex int, state *wire.SyncState) {
	voterIndex, selfIndex := int(state.VoterIndex), t.config.VoterIndex
	if voterIndex >= voterCount || voterIndex == selfIndex || min(len(state.AnsweredIncarnations), len(state.AnsweredRounds)) < voterCount {
		return
	}
	p, round := &t.peers[voterIndex], state.AnsweredRounds[selfIndex]
	if state.AnsweredIncarnations[selfIndex] != t.config.Incarnation || round > t.round || t.round-round >= retainedRoundCount {
		round = 0
	}
	if senderIndex == voterIndex {
		p.heardAt = t.round
	}
	if state.Incarnation == p.state.GetIncarnation() && state.Round <= p.state.GetRound() {
		return
	}
	if state.MayResume && p.state != nil && !p.state.MayResume {
		// Some triples have decided without endorsements until now.
		t.barrier = local.Promised
	}
	t.isNeeded = true
	if t.resumable &^= 1 << voterIndex; state.MayResume {
		t.resumable |= 1 << voterIndex
	}
	p.state, p.honoredUntil = state, t.config.Timebases.GetDeadline(local.LeaseClock, honoredDuration)
	if p.repeatCount++; round != 0 && round != p.answeredRound {
		p.repeatCount = 0
	}
	p.answeredRound = round
	t.endReturnedLeases(voterIndex)
	if round != 0 {
		p.answeredAt = t.round
		t.renewLeases(local, voterIndex)
	}
}

// Endorsements are those of one message. Read is for a lease reply, Write for a vote or an acknowledgement, and Release for a promise.
type Endorsements struct{ Read, Write, Release membership.Endorsement }

// NewEndorsements decodes encoded, which may be nil. senderIndex is a voter index, or -1.
func NewEndorsements(encoded *wire.Endorsement, senderIndex int) Endorsements {
	none := membership.Endorsement{IsRequired: encoded.GetIsRequired(), ResumableVoters: uint8(encoded.GetResumableVoters())}
	if senderIndex >= 0 {
		none.Sender = 1 << senderIndex
	}
	result := Endorsements{Read: none, Write: none, Release: none}
	result.Read.Triples = uint16(encoded.GetReadTriples())
	result.Write.Triples, result.Write.PinID = uint16(encoded.GetWriteTriple()), encoded.GetPinId()
	if encoded.GetCanRelease() {
		result.Release = result.Write
	}
	return result
}

// GetEndorsement returns the endorsement of a message that is sent at now, which is as in Local.
func (t *Table) GetEndorsement(now time.Duration) *wire.Endorsement {
	t.expireLeases(now)
	return &wire.Endorsement{
		IsRequired: t.config.MayResume, ResumableVoters: uint32(t.resumable), ReadTriples: uint32(t.getReadTriples()),
		WriteTriple: uint32(t.writeTriple), PinId: t.getPinID(), CanRelease: t.writeTriple&t.releasable != 0,
	}
}
