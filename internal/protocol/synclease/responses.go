package synclease

import (
	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// Raft counts any three voters. These types delay its input until the count is right with the endorsements too.

// Acknowledgements keeps a leader from committing an entry without an endorsed quorum. It exists for one term.
type Acknowledgements struct {
	// Indexes holds the highest index that each voter has acknowledged.
	Indexes      membership.Values
	Endorsements membership.Endorsements
	// limit never decreases. limitedIndexes holds what Raft knows of the voters that have acknowledged more.
	limit          uint64
	limitedIndexes membership.Values
}

// NewAcknowledgements returns the state of a term whose entries follow previousIndex. Raft commits no earlier entry by
// counting, and must see those acknowledged, because a follower ignores an append that starts below its commit index.
func NewAcknowledgements(previousIndex uint64) *Acknowledgements {
	return &Acknowledgements{
		Indexes: membership.Values{}, Endorsements: membership.Endorsements{}, limit: previousIndex, limitedIndexes: membership.Values{},
	}
}

// RecordIndex records an acknowledgement, which may be the leader's own.
func (a *Acknowledgements) RecordIndex(raftID, index uint64, endorsement membership.Endorsement) {
	a.Endorsements.RaiseValue(a.Indexes, raftID, index, endorsement)
}

// AdvanceLimit recomputes the highest index that Raft may see acknowledged.
func (a *Acknowledgements) AdvanceLimit(quorum membership.Quorum, commitIndex uint64) {
	a.limit = max(a.limit, commitIndex, quorum.GetEndorsedValue(a.Indexes, a.Endorsements))
}

// LimitIndex returns the index that Raft may see acknowledged by raftID.
func (a *Acknowledgements) LimitIndex(raftID uint64) uint64 {
	if a.Indexes[raftID] <= a.limit {
		delete(a.limitedIndexes, raftID)
		return a.Indexes[raftID]
	}
	a.limitedIndexes[raftID] = a.limit
	return a.limit
}

// HasLimitedIndex reports whether Raft has yet to see some acknowledgement.
func (a *Acknowledgements) HasLimitedIndex() bool { return len(a.limitedIndexes) > 0 }

// CanRaiseIndex reports whether LimitIndex would now return more for raftID than it last did.
func (a *Acknowledgements) CanRaiseIndex(raftID uint64) bool {
	index, isLimited := a.limitedIndexes[raftID]
	return isLimited && index < a.limit
}

// Votes keeps a candidate from winning without an endorsed quorum. The zero value is ready for use.
type Votes struct {
	term         uint64
	granted      membership.Values
	endorsements membership.Endorsements
	// held has the latest vote of each Raft ID that Raft has yet to see.
	held map[uint64]*raftpb.Message
}

// AddVote holds a granted vote, and discards those of other terms.
func (v *Votes) AddVote(vote *raftpb.Message, endorsement membership.Endorsement) {
	if vote.GetTerm() != v.term || v.held == nil {
		*v = Votes{
			term:         vote.GetTerm(),
			granted:      membership.Values{},
			endorsements: membership.Endorsements{},
			held:         map[uint64]*raftpb.Message{},
		}
	}
	v.held[vote.GetFrom()] = vote
	v.endorsements.RaiseValue(v.granted, vote.GetFrom(), 1, endorsement)
}

// IsHeld reports whether Raft has yet to see the vote of raftID in term.
func (v *Votes) IsHeld(raftID, term uint64) bool { return term == v.term && v.held[raftID] != nil }

// TakeVotes removes and returns the held votes, if they form a quorum together with that of the candidate raftID.
func (v *Votes) TakeVotes(current *wire.Membership, raftID uint64, endorsement membership.Endorsement) (votes []*raftpb.Message) {
	v.endorsements.RaiseValue(v.granted, raftID, 1, endorsement)
	if membership.NewQuorum(current).GetEndorsedValue(v.granted, v.endorsements) == 0 {
		return nil
	}
	for _, member := range current.Members {
		if vote := v.held[member.RaftId]; vote != nil {
			votes = append(votes, vote)
		}
	}
	clear(v.held)
	return votes
}
