package sequencer

import (
	"maps"
	"math"

	"polaris.example/grantd/internal/protocol/clock"
)

// The pacer is a congestion control on the time from an append until the slowest replica has applied it.
// See journal/decisions/bulk-pacing.md.
const (
	// The window grows until bulk writes add this much to that time. The delay is what a replica lags, and what other writes wait.
	maxQueueDelay       = 175 / clock.MillisecondsPerTick
	maxSharedQueueDelay = 50 / clock.MillisecondsPerTick
	// The window starts again from initialWindowWeight after it was mostly unused for windowLifetime.
	initialWindowWeight = 1000
	windowLifetime      = 1000 / clock.MillisecondsPerTick
	minWindowWeight     = 100
	// maxWindowWeight bounds memory. It sustains 125,000 writes a second at a delay of 400 ms.
	maxWindowWeight = 50_000
	// maxWindowGrowth is the share by which the window can grow in one round trip.
	maxWindowGrowth = 0.5
	// baseDelayGain is the weight of one sample in the average delay without a queue, and a sample counts as
	// at most maxBaseDelay, or twice the average if that is more.
	// A load has such samples only while a stall has shrunk its window, so one stall must barely move the average.
	baseDelayGain = 0.003
	maxBaseDelay  = 300 / clock.MillisecondsPerTick
	// overestimateGain applies to a sample that is below that average in spite of a queue.
	overestimateGain = 0.1
	// minTurnInterval is how often bulk writes get a turn of minWindowWeight whatever the window, if all earlier ones are released.
	minTurnInterval = 100 / clock.MillisecondsPerTick

	// The pacer ignores a replica that trails the released index and has applied nothing for stallTimeout.
	stallTimeout = 2000 / clock.MillisecondsPerTick
	// One that keeps trailing it may never catch up, so the pacer alternates between waiting for it and ignoring it.
	catchUpPeriod = 10_000 / clock.MillisecondsPerTick
)

// Replica is the progress of one reachable replica.
type Replica struct{ RaftID, AppliedIndex uint64 }

type replicaProgress struct {
	appliedIndex uint64
	// The last ticks at which appliedIndex rose, was at least the released index, and was observed.
	advancedAt, caughtUpAt, observedAt clock.Ticks
}

func (r *replicaProgress) isAwaited(now clock.Ticks) bool {
	return now-max(r.advancedAt, r.caughtUpAt) < stallTimeout && (now-r.caughtUpAt)/catchUpPeriod%2 == 0
}

type pacedEntry struct {
	index      uint64
	appendedAt clock.Ticks
	// totalWeight adds to weight that of the unapplied entries before this one.
	weight, totalWeight int
}

// pacer bounds the weight of the bulk writes that some replica has not applied.
type pacer struct {
	// entries are those writes in log order, and weight is their sum.
	entries []pacedEntry
	weight  int
	window  float64
	// baseDelay is in ticks.
	baseDelay       float64
	baseSampleCount int
	// usedAt is the last tick at which the window was in use.
	usedAt   clock.Ticks
	replicas map[uint64]*replicaProgress
}

func newPacer() pacer {
	return pacer{window: initialWindowWeight, replicas: map[uint64]*replicaProgress{}}
}

func (p *pacer) addEntry(now clock.Ticks, index uint64, weight int) {
	p.weight += weight
	p.entries = append(p.entries, pacedEntry{index: index, appendedAt: now, weight: weight, totalWeight: p.weight})
}

// isWindowUsed holds for the weight of one full entry, because near replicas apply each before the next.
func (p *pacer) isWindowUsed(weight int) bool {
	return float64((minEntriesPerWindow+1)*weight) >= p.window
}

// observeProgress removes the entries that every awaited replica has applied, and adapts the window to their delays.
func (p *pacer) observeProgress(now clock.Ticks, releasedIndex uint64, replicas []Replica, queueDelay clock.Ticks) {
	if p.isWindowUsed(p.weight) {
		p.usedAt = now
	} else if now-p.usedAt >= windowLifetime {
		p.window = initialWindowWeight
	}
	appliedIndex := p.findAppliedIndex(now, releasedIndex, replicas)
	for ; len(p.entries) > 0 && p.entries[0].index <= appliedIndex; p.entries = p.entries[1:] {
		p.weight -= p.entries[0].weight
		p.adaptWindow(p.entries[0], now-p.entries[0].appendedAt, queueDelay)
	}
}

// findAppliedIndex returns the lowest applied index of an awaited replica.
func (p *pacer) findAppliedIndex(now clock.Ticks, releasedIndex uint64, replicas []Replica) uint64 {
	lowestIndex := uint64(math.MaxUint64)
	for _, replica := range replicas {
		progress := p.replicas[replica.RaftID]
		if progress == nil {
			progress = &replicaProgress{caughtUpAt: now}
			p.replicas[replica.RaftID] = progress
		}
		progress.observedAt = now
		if replica.AppliedIndex != progress.appliedIndex {
			progress.appliedIndex, progress.advancedAt = replica.AppliedIndex, now
		}
		if replica.AppliedIndex >= releasedIndex {
			progress.caughtUpAt = now
		}
		if progress.isAwaited(now) {
			lowestIndex = min(lowestIndex, replica.AppliedIndex)
		}
	}
	if len(p.replicas) > len(replicas) {
		maps.DeleteFunc(p.replicas, func(_ uint64, progress *replicaProgress) bool { return now-progress.observedAt >= catchUpPeriod })
	}
	return lowestIndex
}

// adaptWindow moves the window so that, over one round trip, it changes by the ratio of the target delay to the measured one.
func (p *pacer) adaptWindow(entry pacedEntry, delay, queueDelay clock.Ticks) {
	p.updateBaseDelay(entry, delay)
	growth := min((p.baseDelay+float64(queueDelay))/float64(max(delay, 1))-1, maxWindowGrowth)
	if growth < 0 || p.isWindowUsed(entry.totalWeight) {
		p.window = min(max(p.window+growth*float64(entry.weight), minWindowWeight), maxWindowWeight)
	}
}

func (p *pacer) updateBaseDelay(entry pacedEntry, delay clock.Ticks) {
	deviation := min(float64(delay), max(float64(maxBaseDelay), 2*p.baseDelay)) - p.baseDelay
	if entry.totalWeight <= minWindowWeight {
		p.baseSampleCount++
		p.baseDelay += max(baseDelayGain, 1/float64(p.baseSampleCount)) * deviation
	} else if deviation < 0 {
		p.baseDelay += overestimateGain * deviation
	}
}
