package peers

import (
	"time"

	"polaris.example/grantd/internal/protocol/clock"
)

// See journal/decisions/round-trip-timings.md.
const (
	// BaseRoundTrip is the longest round trip that the protocol's timing constants allow for by themselves.
	BaseRoundTrip = 100 * time.Millisecond
	// MaxExtraDelay bounds an ExtraDelay, and so the cost of a wrong measurement.
	MaxExtraDelay = 300 * time.Millisecond
	// A longer round trip counts as distance once it has lasted for one to two pathWindows. Until then it is a fault.
	pathWindow = 30_000 / clock.MillisecondsPerTick
	// minPathSampleCount keeps a single reply that waited for a connection from counting as distance.
	minPathSampleCount = 3
)

// ExtraDelay is the part of a round trip that exceeds BaseRoundTrip, at most MaxExtraDelay.
// A timeout adds it once for each round trip that it must outlast. Nodes need not agree on it.
type ExtraDelay time.Duration

// NewExtraDelay returns the ExtraDelay that is nearest to duration.
func NewExtraDelay(duration time.Duration) ExtraDelay {
	return ExtraDelay(min(max(duration, 0), MaxExtraDelay))
}

// ToDuration returns d as a duration.
func (d ExtraDelay) ToDuration() time.Duration { return time.Duration(d) }

// ToTicks rounds d up to whole ticks.
func (d ExtraDelay) ToTicks() clock.Ticks {
	return clock.Ticks((d.ToDuration() + clock.TickInterval - 1) / clock.TickInterval)
}

// pathMeter holds the shortest round trips of the current and the previous window, which no pause or queue raises.
type pathMeter struct {
	current, previous time.Duration
	windowStart       clock.Ticks
	sampleCount       int
}

func (m *pathMeter) addSample(now clock.Ticks, sample time.Duration) {
	if m.sampleCount == 0 {
		m.current, m.previous, m.windowStart = sample, sample, now
	} else if now-m.windowStart >= pathWindow {
		m.current, m.previous, m.windowStart = sample, m.current, now
	}
	m.current, m.sampleCount = min(m.current, sample), min(m.sampleCount+1, minPathSampleCount)
}

// ResetPath forgets the node's replies, because its machine or address has changed before minRound.
func (p *Peer) ResetPath(minRound uint64) { p.RepliedAt, p.MinRound, p.path = 0, minRound, pathMeter{} }

// ExtraDelays is what a replica knows of the distances in its cluster.
type ExtraDelays struct {
	// Own is that to the farthest voter that answers this replica, and Cluster the highest Own of any reachable node.
	Own, Cluster ExtraDelay
}

// GetExtraDelays returns the delays as of now.
func (t Table) GetExtraDelays(now clock.Ticks) (delays ExtraDelays) {
	for _, peer := range t {
		if peer.HasRoundTrip(now) && peer.path.sampleCount == minPathSampleCount {
			delays.Own = max(delays.Own, NewExtraDelay(min(peer.path.current, peer.path.previous)-BaseRoundTrip))
		}
		if peer.IsReachable(now) {
			delays.Cluster = max(delays.Cluster, peer.ExtraDelay)
		}
	}
	delays.Cluster = max(delays.Cluster, delays.Own)
	return delays
}
