package synclease

const (
	// maxLagRoundCount is how far a responsive voter may trail the majority.
	maxLagRoundCount = 8
	// maxClearingRoundCount replaces it for the cleared index, which at a healthy voter can wait for the end of a read lease.
	maxClearingRoundCount = 17
	// minStableRoundCount is how long a voter must keep up to become responsive.
	minStableRoundCount = 4
	// recoveryRoundCount replaces it for a slow voter, which also keeps up whenever the log waits for it.
	recoveryRoundCount = 24
	// handoverRoundCount outlasts the time that the voters take to agree on the loss of a voter.
	handoverRoundCount = 4
	// maxDeferredRoundCount bounds the wait for that handover.
	maxDeferredRoundCount = 12
)

// Progress holds the indexes that a write needs of a voter.
type Progress struct {
	AcknowledgedIndex, ClearedIndex uint64
	// HasFaultyTimebase is true if the voter's read leases can end late. Its cleared index then may trail by only maxLagRoundCount.
	HasFaultyTimebase bool
}

// Monitor finds the voters that keep up with a leader. It exists for one term, and the zero value is ready for use.
type Monitor struct {
	roundCount int
	// majorities holds the progress of the majority in the latest rounds.
	majorities        [maxClearingRoundCount]Progress
	stableRoundCounts [voterCount]int
	// slow has the voters that fell behind although they were linked.
	responsive, slow Voters
	// These count the consecutive rounds in which each argument of DeferRequest had a voter.
	deferredRoundCount, certainRoundCount int
	successors                            Voters
}

// IsSlow reports whether the voter voterIndex has recently fallen behind.
func (m *Monitor) IsSlow(voterIndex int) bool { return m.slow&(1<<voterIndex) != 0 }

// ObserveRound returns the responsive voters among linked. It returns none in the first rounds of a term.
func (m *Monitor) ObserveRound(linked Voters, voters [voterCount]Progress, majority Progress) Voters {
	oldest := &m.majorities[m.roundCount%maxClearingRoundCount]
	due := m.majorities[(m.roundCount+maxClearingRoundCount-maxLagRoundCount)%maxClearingRoundCount]
	for index, progress := range voters {
		dueClearedIndex := oldest.ClearedIndex
		if progress.HasFaultyTimebase {
			dueClearedIndex = due.ClearedIndex
		}
		isCurrent := progress.AcknowledgedIndex >= due.AcknowledgedIndex && progress.ClearedIndex >= dueClearedIndex
		if m.stableRoundCounts[index]++; due.AcknowledgedIndex == 0 || linked&(1<<index) == 0 || !isCurrent {
			m.stableRoundCounts[index] = 0
		}
	}
	*oldest = majority
	m.roundCount++

	current, responsive := m.selectStable(1), m.selectStable(minStableRoundCount)
	m.slow = (m.slow | m.responsive&^current) & linked &^ m.selectStable(recoveryRoundCount)
	if (responsive &^ m.slow).getCount() >= 3 {
		responsive &^= m.slow
	}
	if responsive.IsTriple() && responsive != m.responsive && current&^m.slow&^responsive != 0 {
		// A fourth voter is about to become responsive.
		responsive = 0
	}
	m.responsive = responsive
	return responsive
}

func (m *Monitor) selectStable(minRoundCount int) (stable Voters) {
	for index, roundCount := range m.stableRoundCounts {
		if roundCount >= minRoundCount {
			stable |= 1 << index
		}
	}
	return stable
}

// DeferRequest reports whether the leader should wait for a handover instead of excluding two voters.
// It must be called once in each round, with the results of Table.SelectBetterLinked.
// The reports of distant voters are extraRoundCount older.
func (m *Monitor) DeferRequest(possible, certain Voters, extraRoundCount int) bool {
	if m.deferredRoundCount++; possible == 0 {
		m.deferredRoundCount = 0
	}
	if m.certainRoundCount++; certain == 0 {
		m.certainRoundCount = 0
	}
	isDeferred := possible != 0 && m.deferredRoundCount <= maxDeferredRoundCount+extraRoundCount
	if m.successors = 0; isDeferred && m.certainRoundCount >= handoverRoundCount+extraRoundCount {
		m.successors = certain
	}
	return isDeferred
}

// IsSuccessor reports whether a handover to the voter voterIndex is due, because it avoids a pin.
func (m *Monitor) IsSuccessor(voterIndex int) bool { return m.successors&(1<<voterIndex) != 0 }

// HasSuccessor reports whether IsSuccessor is true for some voter.
func (m *Monitor) HasSuccessor() bool { return m.successors != 0 }
