package synclease

import (
	"encoding/binary"
	"math"
	"slices"
	"time"
)

// savedState is what outlives the process. Its encoding follows the order of the fields.
type savedState struct {
	// RaftID is truncated.
	RaftID            uint32
	SavedAt           time.Duration
	Barrier           Position
	Pinned, Abandoned Triples
	IsDelayed         bool
	Resumable         Voters
	// Leases has the other voters, in the order of their indexes.
	Leases [voterCount - 1]struct {
		Uninterrupted Triples
		// AgeMilliseconds is that of the oldest of those leases, rounded up.
		AgeMilliseconds uint16
	}
}

// Encode returns the state for the next process. now is as in Local.
func (t *Table) Encode(now time.Duration) []byte {
	t.expireLeases(now)
	saved := savedState{
		RaftID: uint32(t.config.RaftID), SavedAt: now, Barrier: t.barrier,
		Pinned: t.pinned, Abandoned: t.abandoned, IsDelayed: t.delayedUntil != 0, Resumable: t.resumable,
	}
	for position, voterIndex := range slices.Collect(listIndexes(t.others)) {
		p, leases := &t.peers[voterIndex], &saved.Leases[position]
		leases.Uninterrupted = p.uninterrupted
		for index := range listIndexes(p.uninterrupted) {
			leases.AgeMilliseconds = max(leases.AgeMilliseconds, uint16(max(0, now-p.requestedAt[index]).Milliseconds()+1))
		}
	}
	// Append fails only for a type of variable size.
	data, _ := binary.Append(nil, binary.BigEndian, saved)
	return data
}

// Load continues from a result of Encode, unless that is of another Raft ID. It must directly follow NewTable.
func (t *Table) Load(local Local, data []byte) {
	var saved savedState
	if _, err := binary.Decode(data, binary.BigEndian, &saved); err != nil || saved.RaftID != uint32(t.config.RaftID) {
		return
	}
	t.isNeeded, t.barrier = t.isNeeded || saved.Pinned != 0 || saved.Resumable != 0, saved.Barrier
	t.resumable = saved.Resumable & t.others
	for index := range listIndexes(saved.Pinned & t.ownTriples) {
		t.pinTriple(local, index)
	}
	t.withheld, t.expired, t.abandoned = t.pinned, t.pinned, saved.Abandoned&t.ownTriples
	if saved.IsDelayed {
		t.delayRivals(local)
	}
	for position, voterIndex := range slices.Collect(listIndexes(t.others)) {
		p, leases := &t.peers[voterIndex], saved.Leases[position]
		p.held = leases.Uninterrupted & selectTriples(voterIndex)
		p.uninterrupted = p.held
		for index := range listIndexes(p.held) {
			p.requestedAt[index] = saved.SavedAt - time.Duration(leases.AgeMilliseconds)*time.Millisecond
			// The barrier is not saved, so this lease restores no other.
			p.barriers[index] = Position{Term: math.MaxUint64}
		}
	}
}
