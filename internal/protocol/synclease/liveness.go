package synclease

import "time"

// No endorsement depends on these functions. They avoid waits, and explain those that remain.

// CanFollow reports whether this voter may accept the entries of the leader leaderIndex. A leader without a quorum may
// be an image, whose entries would compete with committed ones of the same index and term.
func (t *Table) CanFollow(now time.Duration, leaderIndex int) bool {
	t.expireLeases(now)
	leader, leaderTriples := Voters(1)<<leaderIndex, selectTriples(leaderIndex)
	if t.peers[leaderIndex].uninterrupted == leaderTriples&^t.ownTriples || t.pinned&leaderTriples != 0 {
		return true
	}
	followers := t.self | leader
	for index := range listIndexes(t.others) {
		if Voters(t.getRecentState(index).GetHeardVoters())&leader != 0 {
			followers |= 1 << index
		}
	}
	return followers.getCount() > 3 || followers.getTriple()&t.getReadTriples() != 0
}

// hasFourLinks reports whether the voter voterIndex can be elected without a pin.
func (t *Table) hasFourLinks(voterIndex int) bool {
	return Voters(t.getRecentState(voterIndex).GetLinkedVoters()).getCount() > 3
}

// SelectBetterLinked returns the members of the triple responsive that could lead without a pin, because they have all the links
// of this voter and another, or four links with both that it lacks.
// certain omits those that may only have yet to notice the loss of a voter.
func (t *Table) SelectBetterLinked(responsive Voters) (possible, certain Voters) {
	if !t.HasResumableVoter() || responsive.getTriple()&^t.pinned == 0 {
		return 0, 0
	}
	linked, active := t.GetLinkedVoters(), responsive|t.self
	for index := range listIndexes(linked &^ responsive) {
		if p := &t.peers[index]; p.repeatCount <= maxRepeatCount && t.round-p.heardAt <= maxRepeatCount {
			active |= 1 << index
		}
	}
	for index := range listIndexes(responsive & t.others) {
		other := Voters(t.getRecentState(index).GetLinkedVoters())
		if other != active && other&active == active || other.getCount() > 3 && other|active == allVoters && active.IsTriple() {
			possible |= 1 << index
			if other&^linked != 0 {
				certain |= 1 << index
			}
		}
	}
	return possible, certain
}

// hasFaultyTimebase reports whether the timebases of the voter voterIndex disagree.
func (t *Table) hasFaultyTimebase(voterIndex int) bool {
	if voterIndex == t.config.VoterIndex {
		return t.config.Timebases.HasDisagreement()
	}
	return t.getRecentState(voterIndex).GetTimebasesDisagree()
}

// CanCampaign is false if a campaign of the voter voterIndex would replace the wait for one pin by the wait for another.
func (t *Table) CanCampaign(voterIndex int) bool {
	return t.awaited == 0 || t.awaited&selectTriples(voterIndex) != 0 || t.hasFourLinks(voterIndex)
}

// CanTakeOver is false if the voter voterIndex would need a pin to succeed this leader, which needs none.
func (t *Table) CanTakeOver(voterIndex int) bool {
	return t.GetLinkedVoters().getCount() <= 3 || t.awaited&selectTriples(voterIndex) != 0 || t.hasFourLinks(voterIndex)
}

// NeedsFourthVoter reports whether exactly three voters can vote and are linked to this one, and one of them does not endorse their triple.
// A voter that has yet to apply its own swap votes too, and only a leader could send it that entry.
func (t *Table) NeedsFourthVoter(local Local) bool {
	voters := t.GetLinkedVoters()
	for index := range listIndexes(t.others) {
		if state := t.peers[index].state; !state.GetCanVote() && !local.canVote(state.GetRaftId()) {
			voters &^= 1 << index
		}
	}
	return voters.getTriple()&^t.getCommonTriples() != 0
}

// IsExcluded reports whether some voter's leases have expired against a triple that omits this one.
func (t *Table) IsExcluded() bool {
	for index := range listIndexes(t.getHeardVoters()) {
		if Triples(t.peers[index].state.GetExpiredTriples())&^t.ownTriples != 0 {
			return true
		}
	}
	return false
}

// minRestorationRoundCount covers two round trips of a new process, after which the link counters expose every earlier image.
const minRestorationRoundCount = 6

// IsRestored reports whether this voter endorses its triple with any two of the voters that it hears.
func (t *Table) IsRestored() bool {
	possible := t.ownTriples
	for index := range listIndexes(t.others &^ (t.getHeardVoters() & t.holders)) {
		possible &^= selectTriples(index)
	}
	return t.round > minRestorationRoundCount && possible != 0 && possible&^t.getReadTriples() == 0
}
