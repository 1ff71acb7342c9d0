package synclease

import "time"

// heldLeases are the leases that this voter holds of one peer.
type heldLeases struct {
	// answeredRound is the round of this voter that the peer's latest state answers, or 0.
	answeredRound uint64
	// By triple: when the latest granted request was sent, and the barrier of that grant.
	requestedAt [tripleCount]time.Duration
	barriers    [tripleCount]Position
	// uninterrupted is the part of held that has not expired since restoreLeases added it.
	held, uninterrupted Triples
}

type holder struct {
	// restoredIndex is the applied index at the latest restoration.
	restoredIndex uint64
	// returnedRounds has, by triple, the latest round that returned the leases against it.
	returnedRounds [tripleCount]uint64
}

func (t *Table) expireLeases(now time.Duration) {
	for voterIndex := range listIndexes(t.others) {
		p := &t.peers[voterIndex]
		for index := range listIndexes(p.held) {
			if now-p.requestedAt[index] > HeldDuration {
				p.held &^= 1 << index
			}
		}
		p.uninterrupted &= p.held
	}
}

// renewLeases records the grants in the latest state of the voter voterIndex.
func (t *Table) renewLeases(local Local, voterIndex int) {
	t.expireLeases(local.Now)
	p := &t.peers[voterIndex]
	for index := range listIndexes(Triples(p.state.GrantedTriples) & selectTriples(voterIndex) &^ t.ownTriples) {
		if p.answeredRound >= t.returnedRounds[index] && Voters(p.state.GrantedVoters)&t.self != 0 {
			p.held, p.requestedAt[index] = p.held|1<<index, t.sentAt[p.answeredRound%retainedRoundCount]
			p.barriers[index] = Position{Term: p.state.BarrierTerm, Index: p.state.BarrierIndex}
		}
	}
	t.restoreLeases(local)
}

// returnLeases gives up the leases against the triples whose members all withhold them, so that those need not wait for the expiry.
func (t *Table) returnLeases() Triples {
	returned := allTriples &^ t.ownTriples
	for voterIndex := range listIndexes(t.others) {
		if state := t.getRecentState(voterIndex); state != nil {
			returned &^= Triples(state.GrantedTriples)
		} else {
			returned &^= selectTriples(voterIndex)
		}
	}
	for index := range listIndexes(returned) {
		t.returnedRounds[index] = t.round
	}
	for voterIndex := range listIndexes(t.others) {
		t.peers[voterIndex].held &^= returned
	}
	return returned
}

// restoreLeases ends the interruption of a lease once a second member of its triple grants one too, and this voter has reached
// the barrier of that grant. If the first member is an image, the second is none, so the triple has decided nothing later.
func (t *Table) restoreLeases(local Local) {
	t.expireLeases(local.Now)
	for voterIndex := range listIndexes(t.others) {
		p := &t.peers[voterIndex]
		if p.neverResumes() {
			p.uninterrupted = 0
			continue
		}
		restored := p.held &^ p.uninterrupted
		if isConfirmed := t.round < t.confirmedUntil && t.confirmedVoters&(1<<voterIndex) != 0; restored != 0 && !isConfirmed {
			restored &= t.selectCoveredTriples(local, t.others&^(1<<voterIndex))
		}
		if restored != 0 {
			p.uninterrupted, t.restoredIndex = p.uninterrupted|restored, local.Applied.Index
		}
	}
}

func (p *peer) neverResumes() bool { return p.state != nil && !p.state.MayResume }

// selectCoveredTriples returns the triples against which one of grantors has granted a lease whose barrier is applied.
func (t *Table) selectCoveredTriples(local Local, grantors Voters) (covered Triples) {
	for voterIndex := range listIndexes(grantors) {
		p := &t.peers[voterIndex]
		// Until the swap, another Raft ID of that node can take part in a triple.
		if !local.canVote(p.state.GetRaftId()) {
			continue
		}
		for index := range listIndexes(p.held) {
			if local.Applied.hasReached(p.barriers[index]) {
				covered |= 1 << index
			}
		}
	}
	return covered
}

// selectLeasedTriples returns the triples whose rivals at the two other members have decided nothing that this voter lacks.
func (t *Table) selectLeasedTriples() Triples {
	leased := t.ownTriples &^ t.selectBlockedTriples()
	for index := range listIndexes(t.ownTriples) {
		for voterIndex := range listIndexes(tripleMembers[index] & t.others) {
			if p := &t.peers[voterIndex]; !p.neverResumes() && p.uninterrupted&getConflictingQuorum(index, voterIndex) == 0 {
				leased &^= 1 << index
			}
		}
	}
	return leased
}

func (t *Table) getReadTriples() Triples { return t.selectLeasedTriples() | t.pinned }

// GetReadBarrier returns the lowest barrier of an endorsed lease reply. It covers what the rivals have released.
func (t *Table) GetReadBarrier() uint64 { return t.restoredIndex }
