package continuity

import (
	"time"

	"polaris.example/grantd/internal/protocol/clock"
)

// A step of the host clock looks like a suspension that the counter has missed. The node ignores its peers while it
// compares their timebases. If those refute the step, or the clock steps back, it is discarded.
// Otherwise it counts as a silence of every peer. A step that undoes an earlier step back is discarded at once.

const (
	// maxHostStep is the part of a step that counts at once. A voter refutes the rest by having measured less.
	maxHostStep = 3 * time.Second
	// hostStepTimeout is how long the voters have to refute a step, which takes up to three round trips.
	hostStepTimeout = 1000 / clock.MillisecondsPerTick
	// hostReturnTimeout replaces it while too few voters run to refute the step, or to restore the trust that counting it would end.
	hostReturnTimeout = 30_000 / clock.MillisecondsPerTick
	// stepBackTimeout exceeds minPause, so that a site that fails together with a step back is noticed first.
	stepBackTimeout = 2000 / clock.MillisecondsPerTick
)

// peerReading is the timebases in a heartbeat, and its counter.
type peerReading struct {
	counter   counter
	timebases clock.Reading
	// hasUnexplainedStep is true if both timebases may have been frozen.
	hasUnexplainedStep bool
}

// getHostReturn returns the part of the host clock's lead over the counter since lastTick that undoes a step back.
func (t *timer) getHostReturn(now Sample) time.Duration {
	return min(t.stepBack, max(0, getStep(t.lastTick.Host, now.Host)-getStep(t.lastTick.Counter, now.Counter)))
}

func (t *timer) getHostProgress(now Sample) time.Duration {
	return getStep(t.lastTick.Host, now.Host) - t.getHostReturn(now)
}

// getHostStep returns the progress of the host clock since lastTick that the totals omit.
// A host clock that steps before every tick is fast, and counts in full.
func (t *timer) getHostStep(now Sample) time.Duration {
	if getStep(t.lastTick.Counter, now.Counter) > minPause || t.lastTick.MaxElapsedSince(t.previousTick) > minPause {
		return 0
	}
	return max(0, t.getHostProgress(now)-maxHostStep)
}

func (t *timer) getPendingStep(now Sample) time.Duration { return t.pendingStep + t.getHostStep(now) }

func (i instant) addHostStep(step time.Duration) instant {
	i.Timebases.Host += step
	i.Measured += step
	return i
}

// GetTimebases returns Header.Timebases for a heartbeat. It includes a step that is not yet refuted.
func (t *Table) GetTimebases(now Sample) clock.Reading {
	return t.timer.getInstant(now).addHostStep(t.timer.getPendingStep(now)).Timebases
}

// getProgressAcrossStep returns the progress of the peer's timebases over a period that encloses the pending step.
func (l *link) getProgressAcrossStep() (progress clock.Reading, found bool) {
	before, after := l.readingBeforeStep, l.latestReading
	isSameCounter := before.counter.Epoch == after.counter.Epoch && before.counter.PeerEpoch == after.counter.PeerEpoch
	// The first increment after the step may have been in a socket buffer.
	if !isSameCounter || after.counter.Received < before.counter.Received+2*roundTripIncrement {
		return clock.Reading{}, false
	}
	return clock.Reading{Host: after.timebases.Host - before.timebases.Host, Counter: after.timebases.Counter - before.timebases.Counter}, true
}

// isHostStepRefuted reports whether a correct timebase shows no gap. Two voters can be images, so one of confirmingVoterCount
// voters has such a timebase. With one more voter, three counters are of no image, and at most two of them are faulty.
func (t *Table) isHostStepRefuted() bool {
	var counterCount, bothTimebasesCount int
	for _, l := range t.voterLinks {
		progress, found := l.getProgressAcrossStep()
		if found && progress.Counter <= maxHostStep && !l.latestReading.hasUnexplainedStep {
			counterCount++
			if progress.Host <= maxHostStep {
				bothTimebasesCount++
			}
		}
	}
	return bothTimebasesCount >= confirmingVoterCount || counterCount > confirmingVoterCount
}

// lacksRefutingVoter reports whether just two voters have been heard since the step, and neither shows a gap.
func (t *Table) lacksRefutingVoter() bool {
	heardCount := t.countVoters(func(l *link) bool { return l.latestReading != l.readingBeforeStep })
	if t.hasInheritedHostStep {
		// This process has no reading from before the step, so only the clock's return can discard it.
		return heardCount < confirmingVoterCount
	}
	return heardCount == confirmingVoterCount-1 && heardCount == t.countVoters(func(l *link) bool {
		progress, found := l.getProgressAcrossStep()
		return found && max(progress.Host, progress.Counter) <= maxHostStep+time.Duration(t.tick-t.hostStepAt)*clock.TickInterval
	})
}

// evaluateHostStep must precede timer.recordTick, which can find a new step.
func (t *Table) evaluateHostStep() {
	switch {
	case t.timer.pendingStep == 0:
		t.hostStepAt, t.hasInheritedHostStep = t.tick, false
	case t.isHostStepRefuted():
		t.timer.pendingStep = 0
	case t.tick-t.hostStepAt <= hostReturnTimeout && maxHostStep+t.timer.pendingStep > MaxGap && t.lacksRefutingVoter():
	case t.tick-t.hostStepAt > hostStepTimeout+3*t.extraDelay:
		t.timer.countPendingStep()
	}
}

// expireStepBack forgets a step back, which could hide a suspension, once enough voters run to refute the clock's return.
func (t *Table) expireStepBack() {
	isRunning := func(l *link) bool { return t.timer.total.Timebases.MaxElapsedSince(l.IncrementedAt[0]) < minPause }
	if t.timer.stepBack == 0 || t.countVoters(isRunning) < confirmingVoterCount {
		t.stepBackKeptAt = t.tick
	} else if t.tick-t.stepBackKeptAt > stepBackTimeout {
		t.timer.stepBack = 0
	}
}

func (t *timer) countPendingStep() {
	t.total, t.pendingStep = t.total.addHostStep(t.pendingStep), 0
}
