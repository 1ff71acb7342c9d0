package exchange

import (
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
)

// maxApplyLag is how far a replica without a lease may trail a majority and still
// accept checks. Each check would wait that long for its round's barriers to be applied.
// The cluster's extra delay adds to it, because a check replica can learn of a commit a round trip after the voters.
const maxApplyLag = 125 / clock.MillisecondsPerTick

// lagSampleCount spans slowLag, and maxApplyLag with any extra delay.
const lagSampleCount = max(slowLag, maxApplyLag+clock.Ticks(peers.MaxExtraDelay/clock.TickInterval))

// maxRoundSilence is how long a replica whose lease is ending may have gone without a
// confirmed round and still accept checks. They would otherwise wait until quorumTimeout.
const maxRoundSilence = 250 / clock.MillisecondsPerTick

// A replica is slow once it has trailed a majority by slowLag for slowDuration longer than it has not.
const (
	slowLag      = 400 / clock.MillisecondsPerTick
	slowDuration = 1000 / clock.MillisecondsPerTick
)

// applyLag compares this replica's applied index with that of a majority of voters.
// The reference is relative, so neither an election nor a load that slows all replicas
// counts as lag, and only a minority of voters can trail it. The zero value is usable.
type applyLag struct {
	appliedIndexes membership.Values
	// majorityIndexes is a ring with one sample per tick.
	majorityIndexes [lagSampleCount]uint64
	// dueIndex was applied by a majority maxApplyLag and the extra delay ago.
	dueIndex uint64
	// slowTicks rises at each tick with a lag of slowLag, and falls at the others.
	slowTicks clock.Ticks
}

func (l *applyLag) observeApplied(raftID, index uint64) {
	if l.appliedIndexes == nil {
		l.appliedIndexes = membership.Values{}
	}
	l.appliedIndexes[raftID] = index
}

func (l *applyLag) recordSample(now clock.Ticks, applied Applied, extraDelay clock.Ticks) {
	getSample := func(age clock.Ticks) uint64 { return l.majorityIndexes[(now+lagSampleCount-age)%lagSampleCount] }
	l.dueIndex = getSample(maxApplyLag + extraDelay)
	if applied.Index < getSample(slowLag) {
		l.slowTicks = min(l.slowTicks+1, 2*slowDuration)
	} else if l.slowTicks > 0 {
		l.slowTicks--
	}
	l.majorityIndexes[now%lagSampleCount] = applied.Quorum.GetMajorityValue(l.appliedIndexes)
}

// IsSlow reports whether this replica keeps applying the log much later than a majority does.
func (e *Exchange) IsSlow() bool { return e.lag.slowTicks >= slowDuration }

// SampleLag must be called at each tick.
func (e *Exchange) SampleLag(tick clock.Ticks) {
	e.lag.recordSample(tick, e.applied, e.delays.Cluster.ToTicks())
}

// GetDueIndex returns the index that a replica has applied unless it lags.
func (e *Exchange) GetDueIndex() uint64 { return e.lag.dueIndex }

// IsRoundOverdue reports whether no round was confirmed for maxRoundSilence.
func (e *Exchange) IsRoundOverdue(tick clock.Ticks) bool {
	return tick-e.confirmedAt >= maxRoundSilence+e.delays.Own.ToTicks()
}
