package exchange

import (
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
)

// maxApplyLag is how far a replica without a lease may trail a majority and still
// accept checks. Each check would wait that long for its round's barriers to be applied.
const maxApplyLag = 125 / clock.MillisecondsPerTick

// maxRoundSilence is how long a replica whose lease is ending may have gone without a
// confirmed round and still accept checks. They would otherwise wait until quorumTimeout.
const maxRoundSilence = 250 / clock.MillisecondsPerTick

// applyLag compares this replica's applied index with that of a majority of voters.
// The reference is relative, so neither an election nor a load that slows all replicas
// counts as lag, and only a minority of voters can trail it. The zero value is usable.
type applyLag struct {
	appliedIndexes membership.Values
	// majorityIndexes is a ring with one sample per tick.
	majorityIndexes [maxApplyLag]uint64
	// dueIndex was applied by a majority maxApplyLag ago.
	dueIndex uint64
}

func (l *applyLag) observeApplied(raftID, index uint64) {
	if l.appliedIndexes == nil {
		l.appliedIndexes = membership.Values{}
	}
	l.appliedIndexes[raftID] = index
}

func (l *applyLag) recordSample(now clock.Ticks, quorum membership.Quorum) {
	slot := &l.majorityIndexes[now%maxApplyLag]
	l.dueIndex, *slot = *slot, quorum.GetMajorityValue(l.appliedIndexes)
}

// SampleLag must be called at each tick.
func (e *Exchange) SampleLag(tick clock.Ticks) { e.lag.recordSample(tick, e.applied.Quorum) }

// GetDueIndex returns the index that a replica has applied unless it lags.
func (e *Exchange) GetDueIndex() uint64 { return e.lag.dueIndex }

// IsRoundOverdue reports whether no round was confirmed for maxRoundSilence.
func (e *Exchange) IsRoundOverdue(tick clock.Ticks) bool {
	return tick-e.confirmedAt >= maxRoundSilence
}
