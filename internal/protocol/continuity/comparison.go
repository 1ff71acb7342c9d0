package continuity

import (
	"time"

	"polaris.example/grantd/internal/protocol/clock"
)

// The counter and the timeout miss an image that is younger than the timeout, at a node that has not heard
// the machine since before the image. That node compares its own time with the run time that the peer reports.

const (
	// MaxGap is the time for which a machine can fail to account before it counts as a possible memory image.
	MaxGap = 5 * time.Second
	// maxAnchorError bounds the transit time of the message that sets an anchor.
	maxAnchorError = 500 * time.Millisecond
	// minNearGap is the least that one link measures of a gap for which another link measures MaxGap.
	minNearGap = MaxGap - maxAnchorError
	// maxLead limits the time that a voter adds to this node's measurement. It is below
	// MaxGap, so that a voter with two fast timebases cannot make correct peers appear to be behind.
	maxLead = MaxGap - 2*maxAnchorError
)

// anchor holds simultaneous times of both nodes.
type anchor struct {
	Local       instant
	PeerRunTime time.Duration
}

// comparison is what the messages since the anchor show.
type comparison struct {
	// lag is the time that this node has measured less the peer's run time, as of the latest message.
	lag time.Duration
	// lead is the peer's run time less the progress of this node's faster timebase.
	lead time.Duration
	// lagRound is the first lease round after the magnitude of lag exceeded maxAnchorError; 0 while it does not.
	lagRound uint64
	// behindCount is the number of increments since the last message that was not behind.
	behindCount         int
	measuredAtIncrement time.Duration
	// aheadAt is when the peer's run time last exceeded this node's by MaxGap, and nearlyAheadAt by minNearGap. Either can be 0.
	aheadAt, nearlyAheadAt clock.Ticks
	// isGapAccepted is true if this node has given up a Raft ID since the anchor.
	isGapAccepted bool
}

func (l *link) hasAnchor() bool { return l.State != Interrupted }

func (l *link) setAnchor(header Header, now event) {
	l.Anchor = anchor{Local: now.instant, PeerRunTime: header.RunTime}
	l.comparison = comparison{aheadAt: l.aheadAt, nearlyAheadAt: l.nearlyAheadAt}
}

func (t *Table) compareRunTime(l *link, header Header, now event) {
	peerRunTime := header.RunTime - l.Anchor.PeerRunTime
	l.lag = now.Measured - l.Anchor.Local.Measured - peerRunTime
	l.lead = peerRunTime - now.Timebases.MaxElapsedSince(l.Anchor.Local.Timebases)
	if l.lag.Abs() <= maxAnchorError {
		l.lagRound = 0
	} else if l.lagRound == 0 {
		l.lagRound = now.sentRound + 1
	}
	if !t.isBehind(l) {
		l.behindCount = 0
	}
	if gap := peerRunTime - (now.RunTime - l.Anchor.Local.RunTime); gap > minNearGap && !l.isGapAccepted {
		if l.nearlyAheadAt = now.tick; gap > MaxGap {
			l.aheadAt = now.tick
		}
	}
}

// isLagPending reports whether no majority has answered since the lag of l appeared.
// Until then the lag is retained, because the next voter that is heard may add its lead.
func (t *Table) isLagPending(l *link) bool { return l.lagRound > t.confirmedRound }

// getLead returns the time that a voter has run and this node has not measured, as after a freeze of this machine.
func (t *Table) getLead() time.Duration {
	var lead time.Duration
	for _, l := range t.voterLinks {
		if t.isLagPending(l) {
			lead = max(lead, l.lead)
		}
	}
	return min(lead, maxLead)
}

func (t *Table) isBehind(l *link) bool { return l.lag+t.getLead() > MaxGap }

// advanceAnchor follows an increment. A message that is behind may only have been
// delayed, so the peer loses its trust only if it is still behind after two round trips.
func (t *Table) advanceAnchor(l *link, header Header, now event) {
	if t.isBehind(l) {
		l.behindCount++
		if l.behindCount == incrementsPerWindow {
			l.markConnected(now)
			l.setAnchor(header, now)
		}
	} else if now.Measured-l.measuredAtIncrement <= maxAnchorError && !t.isLagPending(l) {
		l.setAnchor(header, now)
	}
}

// GetMeasuredTime returns the clock that measures the silence of a peer. It continues across restarts of the process.
func (t *Table) GetMeasuredTime(now Sample) time.Duration { return t.timer.getInstant(now).Measured }

// IsBehind reports whether the latest message of node fails to account for MaxGap.
// A message of another voter can make this true, so the earlier replies of node must then be discarded.
func (t *Table) IsBehind(node string) bool {
	l := t.links[node]
	return l != nil && !l.neverResumes && t.isBehind(l)
}
