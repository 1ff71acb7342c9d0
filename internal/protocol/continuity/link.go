package continuity

import (
	"time"

	"polaris.example/grantd/internal/protocol/clock"
)

const (
	// incrementsPerWindow is the number of increments that enclose two round trips. One round trip
	// would not suffice, because a repeated heartbeat can be in flight when an image resumes.
	incrementsPerWindow = 3
	// minIdleDuration precedes a change of either epoch, so that a working link is not interrupted
	// by a delayed message of an earlier boot, or by a second machine with the peer's name.
	minIdleDuration = 250 * time.Millisecond
)

// State says whether Raft and the leases may use a peer's messages.
type State uint8

const (
	// Interrupted means that fewer than two round trips have completed within the timeout under the present epochs.
	Interrupted State = iota
	// Connected means that the peer may have resumed from an image before the latest interruption ended.
	Connected
	// Trusted means that this node holds every entry that can commit by what the peer sent before that interruption ended.
	Trusted
)

// record is the part of a link that outlives the process. Its encoding follows the order of the fields.
type record struct {
	NodeHash uint64
	State    State
	// This unused byte keeps the encoding that version 0.4.0 leaves in the witness page.
	_       uint8
	Counter counter
	// IncrementedAt holds the latest increments of Counter, newest first. Counter reveals every image taken before the oldest.
	IncrementedAt [incrementsPerWindow]clock.Reading
	Anchor        anchor
}

// link is one node's knowledge of a peer.
type link struct {
	record
	comparison
	neverResumes bool
	// connectedRound is the highest lease round that this process had sent at connectedAt, when State became Connected.
	connectedRound uint64
	connectedAt    clock.Ticks
	// ignoredUntil need not be saved, because a new process clears no write for as long as a lease lasts.
	ignoredUntil clock.Ticks
	// latestReading is from the latest increment, and readingBeforeStep from the latest without a pending step of the host clock.
	latestReading, readingBeforeStep peerReading
}

// event is the local state at the arrival of a message.
type event struct {
	instant
	tick           clock.Ticks
	sentRound      uint64
	hasPendingStep bool
}

func (l *link) restartTimeout(now clock.Reading) {
	for index := range l.IncrementedAt {
		l.IncrementedAt[index] = now
	}
}

func (l *link) markInterrupted() {
	l.State, l.comparison = Interrupted, comparison{}
}

func (l *link) markConnected(now event) {
	l.State = Connected
	l.connectedRound, l.connectedAt = now.sentRound, now.tick
}

func (t *Table) isExpired(l *link, now clock.Reading) bool {
	return now.MaxElapsedSince(l.IncrementedAt[incrementsPerWindow-1]) > t.config.Timeout
}

// matchEpochs restarts the counter if header shows that either node has lost it.
func (t *Table) matchEpochs(l *link, header Header, now clock.Reading) {
	isInUse := l.Counter.hasTwoRoundTrips() && now.MaxElapsedSince(l.IncrementedAt[0]) <= minIdleDuration
	if isInUse {
		return
	}
	previous := l.Counter
	if header.ToEpoch > l.Counter.Epoch {
		l.Counter.raiseEpoch(header.ToEpoch, t.config.Random)
	}
	if header.FromEpoch > l.Counter.PeerEpoch {
		l.Counter.adoptPeerEpoch(header.FromEpoch)
	}
	if l.Counter != previous {
		l.markInterrupted()
	}
}

func (t *Table) recordIncrement(l *link, header Header, now event) {
	l.Counter.Received = header.Counter
	l.latestReading = peerReading{counter: l.Counter, timebases: header.Timebases, hasUnexplainedStep: header.HasUnexplainedStep}
	if !now.hasPendingStep {
		l.readingBeforeStep = l.latestReading
	}
	copy(l.IncrementedAt[1:], l.IncrementedAt[:])
	l.IncrementedAt[0] = now.Timebases
	switch {
	case l.hasAnchor():
		t.advanceAnchor(l, header, now)
	case l.Counter.hasTwoRoundTrips() && !t.isExpired(l, now.Timebases):
		l.setAnchor(header, now)
		if l.State == Interrupted {
			l.markConnected(now)
		}
	}
	l.measuredAtIncrement = now.Measured
}
