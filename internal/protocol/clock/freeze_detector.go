package clock

import (
	"time"

	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/wire"
)

// A freeze leaves a replica's baseline behind those of the other voters. Two voters with fast timebases have the
// same effect, so the replica acts on the suspicion at once, and drops it if the witnesses then confirm its baseline.

const (
	// behindLifetime covers the time until a second voter is heard after a freeze.
	behindLifetime = 10 * time.Second
	// maxRefutableWidth is the width from which a baseline could contain true time in spite of a detectable freeze.
	maxRefutableWidth = 500 * time.Millisecond
)

type freezeState int

const (
	// notBehind means that no voter's baseline has been ahead, or that the witnesses have refuted it.
	notBehind freezeState = iota
	// behindVoter means that a voter's baseline has been wholly ahead of this replica's. No delay can feign that.
	behindVoter
	// freezeDetected means that the run times of the other voters have shown the lost time too.
	freezeDetected
)

type freezeDetector struct {
	state freezeState
	// suspected continues the baseline from when state left notBehind, even if the voters have replaced that since.
	suspected baseline
	// behindAt is when a voter's baseline was last ahead, and changedAt when state last changed.
	behindAt, changedAt Reading
}

// compareBaseline records whether the baseline in a voter's message is ahead of this replica's.
func (t *Tracker) compareBaseline(message *wire.Baseline, now Reading) {
	if !t.baseline.isSet || getOffset(decodeBaseline(message), t.baseline.getInterval(now)) <= 0 {
		return
	}
	if t.freeze.state == notBehind {
		t.freeze = freezeDetector{state: behindVoter, suspected: t.baseline, changedAt: now}
	}
	t.freeze.behindAt = now
}

// DetectFreeze reports whether this machine has been frozen. hasMissedRunTime says that other
// voters have just run for a time that neither local timebase has measured. It must be called every tick.
func (t *Tracker) DetectFreeze(hasMissedRunTime bool, now Reading) bool {
	switch detector := &t.freeze; {
	case detector.state == behindVoter && hasMissedRunTime && now.MinElapsedSince(detector.behindAt) < behindLifetime:
		detector.state, detector.changedAt = freezeDetected, now
	case detector.state != notBehind && t.isFreezeRefuted(now):
		detector.state = notBehind
	}
	return t.freeze.state == freezeDetected
}

// isFreezeRefuted waits for the lifetime of an observation, because evidence from before a freeze looks fresh until then.
func (t *Tracker) isFreezeRefuted(now Reading) bool {
	suspected := t.freeze.suspected.getInterval(now)
	confirmsBaseline := func(voter *source) bool {
		latest := voter.latest.advanceTo(now)
		return latest.isLive() && latest.getInterval().GetWidth() < maxRefutableWidth && latest.getInterval().Overlaps(suspected)
	}
	witnessCount := t.countVoters(confirmsBaseline)
	if t.local.isVoter && confirmsBaseline(&t.local) {
		witnessCount++
	}
	return t.freeze.suspected.isSet && witnessCount >= quorumSize && suspected.GetWidth() < maxRefutableWidth &&
		now.MinElapsedSince(t.freeze.changedAt) >= evidence.Lifetime
}

// newFreezeDetector keeps the finding of the previous process. Only LoadBaseline can make that refutable.
func newFreezeDetector(saved *wire.SavedBaseline) freezeDetector {
	if saved.GetFreezeDetected() {
		return freezeDetector{state: freezeDetected}
	}
	return freezeDetector{}
}
