package continuity

const (
	// minDetectedFreeze exceeds what the delay of a message can feign.
	minDetectedFreeze = 2 * maxAnchorError
	// freezeVoterCount excludes a single voter with two fast timebases.
	freezeVoterCount = 2
)

// HasFrozen reports whether other voters have just run for a time that neither timebase of this node has measured.
func (t *Table) HasFrozen() bool {
	return t.countVoters(func(l *link) bool { return l.lead > minDetectedFreeze }) >= freezeVoterCount
}
