package synclease

import (
	"slices"
	"time"
)

const (
	// releaseDelay separates a pin from the first release under it. It outlasts the use of a read lease that an image has forgotten.
	releaseDelay = 410 * time.Millisecond
	// maxRepeatCount is the number of requests that are granted after their sender last answered a new round.
	maxRepeatCount = 4
	// requestRoundCount is how long the request of a candidate outlasts its votes, so that a second campaign continues it.
	requestRoundCount = 20
)

// Demand describes the quorum that this voter has as a leader or a candidate. The zero value changes no request.
type Demand struct {
	// Responsive has the voters that keep up with this leader, or have voted for this candidate. It includes this voter.
	Responsive Voters
	// HasLeader is true if this voter follows another.
	IsLeader, HasLeader bool
}

func (d Demand) leadsFourVoters() bool { return d.IsLeader && d.Responsive.getCount() > 3 }

// grantor is the state of the leases against this voter's own triples.
type grantor struct {
	// The voter grants no lease against withheld. It includes expired, which includes pinned, which includes the last two.
	withheld, expired, pinned, writeTriple, releasable Triples
	// holders omits the voters that do not hear this one, whose leases would only delay a pin.
	holders Voters
	// honoredUntil is by triple and holder.
	honoredUntil [tripleCount][voterCount]time.Duration
	releasableAt [tripleCount]time.Duration
	// By triple: the last round that granted leases, and the first after their expiry.
	grantedRounds, expiredRounds [tripleCount]uint64
	expiryID                     uint64
	barrier                      Position

	// requested is the triple that this voter asks for, until the round requestedUntil.
	requested      Triples
	requestedUntil uint64
	wasLeader      bool
	// awaited is the part of withheld that some voter asks for.
	awaited Triples
}

// updateGrants precedes each state that this voter sends. Which leases it withholds affects only liveness.
func (t *Table) updateGrants(local Local, demand Demand) {
	requested, hasFourVoters := t.collectRequests(demand)
	if hasFourVoters {
		t.removePins(local, t.pinned&^requested)
	}
	t.withheld &= requested | t.pinned
	for index := range listIndexes(requested & t.getCommonTriples()) {
		// If the leases against both expired, neither triple could be pinned.
		if t.withheld&requested&getConflictingQuorum(index, t.config.VoterIndex) == 0 {
			t.withheld |= 1 << index
		}
	}
	t.expired, t.awaited = t.expired&t.withheld, t.withheld&requested
	t.holders = 0
	for index := range listIndexes(t.others) {
		if t.peers[index].repeatCount <= maxRepeatCount {
			t.holders |= 1 << index
		}
	}
	for index := range listIndexes(t.ownTriples) {
		t.advanceTriple(local, index)
		if t.pinned&(1<<index) != 0 && (t.writeTriple == 0 || requested&t.writeTriple == 0 && requested&(1<<index) != 0) {
			t.writeTriple = 1 << index
		}
	}
}

func (t *Table) collectRequests(demand Demand) (requested Triples, hasFourVoters bool) {
	hasWonWithoutPin := demand.IsLeader && !t.wasLeader && t.requested&t.pinned == 0
	t.wasLeader = demand.IsLeader
	if demand.Responsive.getCount() >= 3 || demand.HasLeader || hasWonWithoutPin || t.round >= t.requestedUntil {
		t.requested, t.requestedUntil = demand.Responsive.getTriple(), t.round+requestRoundCount
	}
	requested, hasFourVoters = t.requested, demand.leadsFourVoters()
	for index := range listIndexes(t.others) {
		// A voter that no longer hears this one can complete no pin, and withholding would interrupt the rival.
		if t.peers[index].repeatCount > maxRepeatCount {
			continue
		}
		state := t.getRecentState(index)
		requested, hasFourVoters = requested|Triples(state.GetRequestedTriple()), hasFourVoters || state.GetLeadsFourVoters()
	}
	return requested, hasFourVoters
}

// getCommonTriples returns the triples whose reads this voter and both other members endorse.
func (t *Table) getCommonTriples() Triples {
	common := t.getReadTriples()
	for index := range listIndexes(t.others) {
		common &^= selectTriples(index) &^ Triples(t.getRecentState(index).GetReadTriples())
	}
	return common
}

func (t *Table) advanceTriple(local Local, index int) {
	switch triple := Triples(1) << index; {
	case t.withheld&triple == 0:
		t.grantedRounds[index] = t.round
		for holderIndex := range listIndexes(t.holders &^ tripleMembers[index]) {
			t.honoredUntil[index][holderIndex] = max(t.honoredUntil[index][holderIndex], t.peers[holderIndex].honoredUntil)
		}
	case t.expired&triple == 0:
		if local.LeaseClock >= slices.Max(t.honoredUntil[index][:]) {
			t.expired, t.expiredRounds[index] = t.expired|triple, t.round
			t.expiryID++
		}
	case t.pinned&triple == 0 && t.selectLeasedTriples()&triple != 0 && t.hasExpiredAtAllMembers(index):
		t.pinTriple(local, index)
	case t.pinned&triple != 0 && local.LeaseClock >= t.releasableAt[index]:
		t.releasable |= triple
	}
}

// endReturnedLeases handles the returns in the latest state of the voter holderIndex.
func (t *Table) endReturnedLeases(holderIndex int) {
	p := &t.peers[holderIndex]
	for index := range listIndexes(Triples(p.state.ReturnedTriples) & t.withheld) {
		if p.answeredRound > t.grantedRounds[index] {
			t.honoredUntil[index][holderIndex] = 0
		}
	}
}

// hasExpiredAtAllMembers counts only the answers to requests that this voter sent after its own leases had expired.
func (t *Table) hasExpiredAtAllMembers(index int) bool {
	for voterIndex := range listIndexes(tripleMembers[index] & t.others) {
		if p := &t.peers[voterIndex]; p.state.GetExpiredTriples()&(1<<index) == 0 || p.answeredRound < t.expiredRounds[index] {
			return false
		}
	}
	return true
}

func (t *Table) pinTriple(local Local, index int) {
	t.pinned |= 1 << index
	t.releasableAt[index] = t.config.Timebases.GetDeadline(local.LeaseClock, releaseDelay)
}

func (t *Table) removePins(local Local, triples Triples) {
	if triples != 0 {
		t.pinned, t.writeTriple, t.releasable = t.pinned&^triples, t.writeTriple&^triples, t.releasable&^triples
		t.barrier = local.Promised
	}
}

// getPinID changes whenever a member has granted a lease against writeTriple, so no decision combines messages from before and after that.
func (t *Table) getPinID() (pinID uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	for index := range listIndexes(t.writeTriple) {
		for voterIndex := range listIndexes(tripleMembers[index]) {
			expiryID := t.peers[voterIndex].state.GetExpiryId()
			if voterIndex == t.config.VoterIndex {
				expiryID = t.expiryID
			}
			pinID = pinID*multiplier + expiryID
		}
	}
	return pinID
}
