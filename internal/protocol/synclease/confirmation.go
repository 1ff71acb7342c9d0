package synclease

import "time"

// A confirmation lets a triple serve although the two absent voters may have pinned its rival. They would accept an image
// of the shared voter, so that voter abandons the rival itself, and waits until every image that has not is old enough to be detected.

const (
	// confirmationRoundCount lets the other voters learn of a confirmation, and grant the leases that they have withheld.
	confirmationRoundCount = 20
	// abandonmentDelay exceeds continuity.MaxGap by more than the error of a measured silence.
	abandonmentDelay = 6 * time.Second
)

type confirmation struct {
	// Until the round confirmedUntil, the leases of confirmedVoters need no second grantor.
	confirmedVoters Voters
	confirmedUntil  uint64
	// This voter endorses none of abandoned until another member grants leases against it.
	abandoned Triples
	// Until delayedUntil, it does not endorse their rivals either. That is 0 afterwards.
	delayedUntil time.Duration
}

// ConfirmContinuity records an operator's statement that none of voters has resumed from a memory image.
func (t *Table) ConfirmContinuity(local Local, voters Voters) {
	t.confirmedVoters, t.confirmedUntil = voters, t.round+confirmationRoundCount
	for index := range listIndexes(t.ownTriples) {
		triple, absentCount := Triples(1)<<index, (tripleMembers[index] &^ voters).getCount()
		if absentCount == 2 {
			if t.abandoned |= triple; t.pinned&triple != 0 {
				t.delayRivals(local)
			}
		}
		if absentCount > 0 {
			t.removePins(local, t.pinned&triple)
		}
	}
}

func (t *Table) delayRivals(local Local) {
	t.delayedUntil = t.config.Timebases.GetDeadline(local.LeaseClock, abandonmentDelay)
}

func (t *Table) updateAbandoned(local Local) {
	for index := range listIndexes(t.others) {
		t.abandoned &^= Triples(t.getRecentState(index).GetGrantedTriples())
	}
	if local.LeaseClock >= t.delayedUntil {
		t.delayedUntil = 0
	}
}

func (t *Table) selectBlockedTriples() Triples {
	blocked := t.abandoned
	for index := range listIndexes(t.abandoned) {
		if t.delayedUntil != 0 {
			blocked |= getConflictingQuorum(index, t.config.VoterIndex)
		}
	}
	return blocked
}
