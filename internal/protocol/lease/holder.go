package lease

import (
	"slices"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
)

const (
	// retainedRoundCount bounds how late a reply may arrive. At the highest
	// rate of rounds it spans more than a lease.
	retainedRoundCount = 256
	// maxPendingReplyCount bounds the replies of one grantor that wait for their barrier.
	maxPendingReplyCount = 64
)

// Reply is a grantor's answer to one round.
type Reply struct {
	Round        uint64
	BarrierIndex uint64
	Granted      bool
	Endorsement  membership.Endorsement
}

// Holder collects the replies to one replica's rounds. Grantors are named by Raft ID.
type Holder struct {
	// firstRound <= every round that this holder has sent <= sentRound.
	firstRound, sentRound uint64
	sentAt                [retainedRoundCount]clock.Reading
	// barrierIndex is the highest barrier of a counted reply. barrierIndex <= appliedIndex.
	barrierIndex, appliedIndex uint64

	// pending holds the replies whose barrier is above appliedIndex. They are
	// kept so that a holder that constantly trails still confirms rounds.
	pending map[uint64][]Reply
	// confirmedRounds is the highest round of a reply whose barrier is applied.
	confirmedRounds membership.Values
	// endorsements are those of confirmedRounds. Each also covers the earlier replies of its grantor.
	endorsements membership.Endorsements
	// leaseRounds is the same among granted replies, or 0.
	// returnedRounds[g] < leaseRounds[g] <= confirmedRounds[g] unless it is 0.
	leaseRounds    membership.Values
	returnedRounds membership.Values
	// grantedRounds is the highest granted round, with or without its barrier applied.
	grantedRounds membership.Values
}

// NewHolder returns a holder whose rounds start above previousRound.
func NewHolder(previousRound, appliedIndex uint64) *Holder {
	return &Holder{
		firstRound:      previousRound + 1,
		sentRound:       previousRound,
		appliedIndex:    appliedIndex,
		pending:         map[uint64][]Reply{},
		confirmedRounds: membership.Values{},
		endorsements:    membership.Endorsements{},
		leaseRounds:     membership.Values{},
		returnedRounds:  membership.Values{},
		grantedRounds:   membership.Values{},
	}
}

// StartRound returns the number of a new round. now must be read before the requests are sent.
func (h *Holder) StartRound(now clock.Reading) uint64 {
	h.sentRound++
	h.sentAt[h.sentRound%retainedRoundCount] = now
	return h.sentRound
}

// GetSentAt returns when round was sent, or false if it is unknown or too old.
func (h *Holder) GetSentAt(round uint64) (clock.Reading, bool) {
	if round < h.firstRound || round > h.sentRound || h.sentRound-round >= retainedRoundCount {
		return clock.Reading{}, false
	}
	return h.sentAt[round%retainedRoundCount], true
}

// ObserveReply records a reply to a round that GetSentAt knows.
func (h *Holder) ObserveReply(grantor uint64, reply Reply) {
	if reply.Granted {
		h.grantedRounds[grantor] = max(h.grantedRounds[grantor], reply.Round)
	}
	if !h.confirmReply(grantor, reply) && len(h.pending[grantor]) < maxPendingReplyCount {
		h.pending[grantor] = append(h.pending[grantor], reply)
	}
}

// SetApplied raises the applied index.
func (h *Holder) SetApplied(index uint64) {
	h.appliedIndex = index
	for grantor, replies := range h.pending {
		h.pending[grantor] = slices.DeleteFunc(replies, func(reply Reply) bool { return h.confirmReply(grantor, reply) })
	}
}

// confirmReply counts reply if its barrier is applied, and reports whether it is.
func (h *Holder) confirmReply(grantor uint64, reply Reply) bool {
	if reply.BarrierIndex > h.appliedIndex {
		return false
	}
	h.barrierIndex = max(h.barrierIndex, reply.BarrierIndex)
	h.endorsements.RaiseValue(h.confirmedRounds, grantor, reply.Round, reply.Endorsement)
	if reply.Granted && reply.Round > h.returnedRounds[grantor] {
		h.leaseRounds[grantor] = max(h.leaseRounds[grantor], reply.Round)
	}
	return true
}

// ReturnLease voids every lease of grantor from the rounds sent so far. It
// returns the round to name in the return message, and whether the grantor is
// known to honor a lease that was not returned yet. The caller must stop
// checks from using the previous GetLease before it sends the message.
func (h *Holder) ReturnLease(grantor uint64) (round uint64, honored bool) {
	honored = h.grantedRounds[grantor] > h.returnedRounds[grantor]
	h.returnedRounds[grantor] = h.sentRound
	delete(h.leaseRounds, grantor)
	return h.sentRound, honored
}

// HasLease reports whether grantor granted a lease that was not returned, expired or not.
func (h *Holder) HasLease(grantor uint64) bool {
	return h.grantedRounds[grantor] > h.returnedRounds[grantor]
}

// GetBarrierIndex returns the lowest index at which a check may use GetConfirmedRound or GetLease.
func (h *Holder) GetBarrierIndex() uint64 { return h.barrierIndex }

// GetConfirmedRound returns the highest round such that a majority has answered
// it or a later one with an applied barrier. It proves the applied state
// current for every check that arrived before that round was sent.
func (h *Holder) GetConfirmedRound(quorum membership.Quorum) uint64 {
	return quorum.GetEndorsedValue(h.confirmedRounds, h.endorsements)
}

// GetLease returns the round from whose sending a majority of leases runs, or round 0.
func (h *Holder) GetLease(quorum membership.Quorum) (round uint64, sentAt clock.Reading) {
	round = quorum.GetEndorsedValue(h.leaseRounds, h.endorsements)
	sentAt, known := h.GetSentAt(round)
	if !known {
		return 0, clock.Reading{}
	}
	return round, sentAt
}
