package lease

import (
	"slices"

	"polaris.example/grantd/internal/protocol/membership"
)

// maxPendingReplyCount bounds the replies of one grantor that wait for their barrier.
const maxPendingReplyCount = 64

// tally counts each reply once its BarrierIndex is applied. Grantors are named by Raft ID.
type tally struct {
	// barrierIndex is the highest barrier of a counted reply. barrierIndex <= appliedIndex.
	barrierIndex, appliedIndex uint64
	// pending holds the replies whose barrier is above appliedIndex. They are
	// kept so that a holder that constantly trails still confirms rounds.
	pending map[uint64][]Reply
	// rounds has the highest round of each grantor's counted replies.
	rounds membership.Values
	// endorsements belong to the replies in rounds. Each also covers the earlier replies of its grantor.
	endorsements membership.Endorsements
	// onCounted, unless nil, is called with each counted reply.
	onCounted func(grantor uint64, reply Reply)
}

func newTally(appliedIndex uint64, onCounted func(grantor uint64, reply Reply)) tally {
	return tally{
		appliedIndex: appliedIndex, pending: map[uint64][]Reply{}, rounds: membership.Values{}, endorsements: membership.Endorsements{},
		onCounted: onCounted,
	}
}

func (t *tally) addReply(grantor uint64, reply Reply) {
	if !t.countReply(grantor, reply) && len(t.pending[grantor]) < maxPendingReplyCount {
		t.pending[grantor] = append(t.pending[grantor], reply)
	}
}

func (t *tally) setApplied(index uint64) {
	t.appliedIndex = index
	for grantor, replies := range t.pending {
		t.pending[grantor] = slices.DeleteFunc(replies, func(reply Reply) bool { return t.countReply(grantor, reply) })
	}
}

// countReply counts reply if its barrier is applied, and reports whether it is.
func (t *tally) countReply(grantor uint64, reply Reply) bool {
	if reply.BarrierIndex > t.appliedIndex {
		return false
	}
	t.barrierIndex = max(t.barrierIndex, reply.BarrierIndex)
	t.endorsements.RaiseValue(t.rounds, grantor, reply.Round, reply.Endorsement)
	if t.onCounted != nil {
		t.onCounted(grantor, reply)
	}
	return true
}

func (t *tally) discardReplies(grantor uint64) {
	delete(t.pending, grantor)
	delete(t.rounds, grantor)
}

// getRound returns the highest round such that a quorum has a counted reply to it or to a later round.
func (t *tally) getRound(quorum membership.Quorum) uint64 {
	return quorum.GetEndorsedValue(t.rounds, t.endorsements)
}
