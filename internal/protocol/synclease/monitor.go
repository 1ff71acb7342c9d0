package synclease

const (
	// maxLagRoundCount is how far a responsive voter may trail the majority.
	maxLagRoundCount = 8
	// minStableRoundCount is how long a voter must keep up to become responsive.
	minStableRoundCount = 4
	// recoveryRoundCount replaces it for a slow voter, which also keeps up whenever the log waits for it.
	recoveryRoundCount = 24
)

// Progress holds the indexes that a write needs of a voter.
type Progress struct{ AcknowledgedIndex, ClearedIndex uint64 }

// Monitor finds the voters that keep up with a leader. It exists for one term, and the zero value is ready for use.
type Monitor struct {
	roundCount int
	// majorities holds the progress of the majority in the latest rounds.
	majorities        [maxLagRoundCount]Progress
	stableRoundCounts [VoterCount]int
	// slow has the voters that fell behind although they were linked.
	responsive, slow Voters
}

// IsSlow reports whether the voter voterIndex has recently fallen behind.
func (m *Monitor) IsSlow(voterIndex int) bool { return m.slow&(1<<voterIndex) != 0 }

// ObserveRound returns the responsive voters among linked. It returns none in the first rounds of a term.
func (m *Monitor) ObserveRound(linked Voters, voters [VoterCount]Progress, majority Progress) Voters {
	due := &m.majorities[m.roundCount%maxLagRoundCount]
	for index, progress := range voters {
		isCurrent := progress.AcknowledgedIndex >= due.AcknowledgedIndex && progress.ClearedIndex >= due.ClearedIndex
		if m.stableRoundCounts[index]++; due.AcknowledgedIndex == 0 || linked&(1<<index) == 0 || !isCurrent {
			m.stableRoundCounts[index] = 0
		}
	}
	*due = majority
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
