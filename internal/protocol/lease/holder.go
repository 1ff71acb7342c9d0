package lease

import (
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
)

const (
	// retainedRoundCount bounds how late a reply may arrive. At the highest
	// rate of rounds it spans more than a lease.
	retainedRoundCount = 256
	// nonceBitCount is the number of low bits of a round ID that are random. The 36 bits above
	// them hold the round, which suffices for one process to send 270 rounds a second for 8 years.
	nonceBitCount = 28
)

// Reply is a grantor's answer to one round.
type Reply struct {
	Round uint64
	// BarrierIndex must be applied before the holder uses the lease, and RoundBarrierIndex before it uses the round as a proof.
	BarrierIndex, RoundBarrierIndex uint64
	Granted                         bool
	Endorsement                     membership.Endorsement
}

type sentRound struct {
	id, nonce uint64
	sentAt    clock.Reading
	// durations are the shortest of this round and all later ones, because the grant of a later round counts for this one.
	durations Durations
}

// Holder collects the replies to one replica's rounds. Grantors are named by Raft ID.
//
// A message names a round by its ID, which is the round followed by a nonce. IDs ascend as rounds do. A memory image
// repeats the rounds that it has forgotten, but with other nonces, so it accepts no delayed reply to one of those.
type Holder struct {
	// sentRound is the highest round that the process has sent.
	sentRound uint64
	// sent is a ring that is indexed by round.
	sent [retainedRoundCount]sentRound

	// confirmed counts replies by their BarrierIndex, and proven by their RoundBarrierIndex too.
	confirmed, proven tally
	// leaseRounds is the highest round among the granted replies in confirmed, or 0.
	// returnedRounds[g] < leaseRounds[g] unless that is 0.
	leaseRounds    membership.Values
	returnedRounds membership.Values
	// grantedRounds is the highest granted round, with or without its barrier applied.
	grantedRounds membership.Values
}

// NewHolder returns a holder whose rounds start above previousRound.
func NewHolder(previousRound, appliedIndex uint64) *Holder {
	h := &Holder{
		sentRound: previousRound, leaseRounds: membership.Values{}, returnedRounds: membership.Values{}, grantedRounds: membership.Values{},
	}
	h.confirmed, h.proven = newTally(appliedIndex, h.acceptLease), newTally(appliedIndex, nil)
	return h
}

// StartRound returns a new round and its ID. now must be read before the requests are sent.
func (h *Holder) StartRound(now clock.Reading, nonce uint64, durations Durations) (round, id uint64) {
	h.shortenLeases(durations)
	h.sentRound++
	id = h.sentRound<<nonceBitCount | nonce%(1<<nonceBitCount)
	h.sent[h.sentRound%retainedRoundCount] = sentRound{id, nonce, now, durations}
	return h.sentRound, id
}

func (h *Holder) shortenLeases(limit Durations) {
	for round := h.sentRound; ; round-- {
		earlier := &h.sent[round%retainedRoundCount].durations
		if earlier.Held <= limit.Held && earlier.Honored <= limit.Honored {
			return
		}
		*earlier = Durations{Held: min(earlier.Held, limit.Held), Honored: min(earlier.Honored, limit.Honored)}
	}
}

// FindRound returns the round with id and when it was sent, or round 0 if this holder has not sent it recently.
// nonce is the whole nonce of the round, or 0 in a reply of version 0.4.0.
func (h *Holder) FindRound(id, nonce uint64) (round uint64, sentAt clock.Reading) {
	round = id >> nonceBitCount
	if sent := h.sent[round%retainedRoundCount]; sent.id == id && (nonce == 0 || nonce == sent.nonce) {
		return round, sent.sentAt
	}
	return 0, clock.Reading{}
}

// ObserveReply records a reply to a round that FindRound has returned.
func (h *Holder) ObserveReply(grantor uint64, reply Reply) {
	if reply.Granted {
		h.grantedRounds[grantor] = max(h.grantedRounds[grantor], reply.Round)
	}
	h.confirmed.addReply(grantor, reply)
	reply.BarrierIndex = max(reply.BarrierIndex, reply.RoundBarrierIndex)
	h.proven.addReply(grantor, reply)
}

func (h *Holder) acceptLease(grantor uint64, reply Reply) {
	if reply.Granted && reply.Round > h.returnedRounds[grantor] {
		h.leaseRounds[grantor] = max(h.leaseRounds[grantor], reply.Round)
	}
}

// SetApplied raises the applied index.
func (h *Holder) SetApplied(index uint64) {
	h.confirmed.setApplied(index)
	h.proven.setApplied(index)
}

// DiscardReplies makes the replies that grantor has sent so far count for no round and no lease.
func (h *Holder) DiscardReplies(grantor uint64) {
	h.confirmed.discardReplies(grantor)
	h.proven.discardReplies(grantor)
	delete(h.leaseRounds, grantor)
}

// ReturnLease voids every lease of grantor from the rounds sent so far. It
// returns the round ID to name in the return message, and whether the grantor is
// known to honor a lease that was not returned yet. The caller must stop
// checks from using the previous GetLease before it sends the message.
func (h *Holder) ReturnLease(grantor uint64) (roundID uint64, honored bool) {
	honored = h.grantedRounds[grantor] > h.returnedRounds[grantor]
	h.returnedRounds[grantor] = h.sentRound
	delete(h.leaseRounds, grantor)
	return h.sent[h.sentRound%retainedRoundCount].id, honored
}

// HasLease reports whether grantor granted a lease that was not returned, expired or not.
func (h *Holder) HasLease(grantor uint64) bool {
	return h.grantedRounds[grantor] > h.returnedRounds[grantor]
}

// GetBarrierIndex returns the lowest index at which a check may use GetLease.
func (h *Holder) GetBarrierIndex() uint64 { return h.confirmed.barrierIndex }

// GetConfirmedRound returns the highest round such that a quorum has answered it or a later one with an applied BarrierIndex.
func (h *Holder) GetConfirmedRound(quorum membership.Quorum) uint64 {
	return h.confirmed.getRound(quorum)
}

// GetProvenRound returns a round and an applied index that includes everything that was released before that round was sent.
func (h *Holder) GetProvenRound(quorum membership.Quorum) (round, barrierIndex uint64) {
	return h.proven.getRound(quorum), h.proven.barrierIndex
}

// GetLease returns the round from whose sending a majority of leases runs, or round 0.
func (h *Holder) GetLease(quorum membership.Quorum) (round uint64, sentAt clock.Reading) {
	round = quorum.GetEndorsedValue(h.leaseRounds, h.confirmed.endorsements)
	if sentAt, isSent := h.GetSentAt(round); isSent {
		return round, sentAt
	}
	return 0, clock.Reading{}
}

// GetDurations returns those of the lease from round, which is a result of GetLease.
func (h *Holder) GetDurations(quorum membership.Quorum, round uint64) Durations {
	if round == 0 {
		return Durations{}
	}
	durations := h.sent[round%retainedRoundCount].durations
	if durations.Held > maxEndorsedHeldDuration && quorum.RequiresEndorsement(h.confirmed.endorsements) {
		durations.Held = maxEndorsedHeldDuration
	}
	return durations
}

// GetSentAt returns when round was sent, or false if this holder has not sent it recently.
func (h *Holder) GetSentAt(round uint64) (sentAt clock.Reading, isSent bool) {
	sent := h.sent[round%retainedRoundCount]
	return sent.sentAt, round != 0 && sent.id>>nonceBitCount == round
}

// IsQuorum reports whether replies from the grantors with a nonzero value would prove a round, given their latest endorsements.
func (h *Holder) IsQuorum(quorum membership.Quorum, grantors membership.Values) bool {
	return quorum.GetEndorsedValue(grantors, h.proven.endorsements) != 0
}
