package continuity

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
)

const (
	// minPause is the time between two ticks above which the process was paused, or a timebase is fast.
	minPause = time.Second
	// maxWitnessSilence is twice the interval at which a witness advances its run time.
	maxWitnessSilence = 500 * time.Millisecond
	// maxStep keeps the steps of a faulty timebase from overflowing the totals.
	maxStep = 365 * 24 * time.Hour
)

// Sample is a simultaneous reading of the local clocks, or the difference between two such readings.
type Sample struct {
	clock.Reading
	// WitnessRunTime advances only while a witness process runs.
	WitnessRunTime time.Duration
}

// instant holds three totals of the local time. They continue across restarts of the process.
type instant struct {
	// Timebases is the progress of each timebase.
	Timebases clock.Reading
	// Measured follows the faster timebase. It measures the silence of a peer.
	Measured time.Duration
	// RunTime follows the slower timebase, and omits the time for which the machine may have been stopped.
	RunTime time.Duration
}

// timer turns samples into instants.
type timer struct {
	// total is as of lastTick.
	total    instant
	lastTick Sample
	// previousTick precedes lastTick.
	previousTick clock.Reading
	// witnessSilence counts the ticks since the witness's run time last advanced.
	witnessSilence time.Duration
	// pendingStep is the step of the host clock that total omits (host_step.go).
	pendingStep time.Duration
	// stepBack is how far the host clock has stepped back. A step ahead by up to that much is its return, which total omits.
	stepBack time.Duration
}

func getStep(start, end time.Duration) time.Duration {
	return min(max(0, model.SubtractSaturating(end, start)), maxStep)
}

func (t *timer) getInstant(now Sample) instant {
	host, counter := t.getHostProgress(now), getStep(t.lastTick.Counter, now.Counter)
	slower, faster := min(host, counter), max(host, counter)
	witnessRunTime := getStep(t.lastTick.WitnessRunTime, now.WitnessRunTime)
	result := t.total
	result.Timebases.Host += host
	result.Timebases.Counter += counter

	// Some hypervisors advance the clocks of a resumed image. Only a witness that ran tells this from a pause of the replica.
	if faster > MaxGap {
		result.RunTime += min(slower, witnessRunTime)
	} else {
		result.RunTime += slower
	}

	// A timebase that shows a pause before every tick may be fast, and would make every peer appear to be behind.
	switch {
	case t.lastTick.MaxElapsedSince(t.previousTick) <= minPause:
		result.Measured += faster
	case witnessRunTime > maxWitnessSilence && slower <= MaxGap:
		result.Measured += min(faster, witnessRunTime)
	case t.witnessSilence > maxWitnessSilence:
		// Without a witness, the counter follows CLOCK_MONOTONIC_RAW.
		result.Measured += counter
	case t.lastTick.MinElapsedSince(t.previousTick) <= minPause || slower > MaxGap || witnessRunTime == 0:
		result.Measured += slower
	default:
		result.Measured += min(faster, clock.TickInterval)
	}
	return result.addHostStep(-t.getHostStep(now))
}

// recordTick returns the time since the previous tick for which nothing shows that the machine ran.
func (t *timer) recordTick(now Sample) (stall time.Duration) {
	previous := t.total
	t.total = t.getInstant(now)
	// The heartbeats that refute one step say nothing of a later one.
	isSecondStep := t.pendingStep > 0 && t.getHostStep(now) > 0
	t.pendingStep = t.getPendingStep(now)
	// No suspension is ever undone.
	stepBack, hostReturn := getStep(now.Host, t.lastTick.Host), t.getHostReturn(now)
	t.stepBack = min(t.stepBack-hostReturn+max(0, stepBack-t.pendingStep), maxStep)
	t.pendingStep = max(0, t.pendingStep-stepBack)
	t.lastTick.Host += hostReturn
	if isSecondStep {
		t.countPendingStep()
	}
	t.witnessSilence += clock.TickInterval
	if now.WitnessRunTime != t.lastTick.WitnessRunTime {
		t.witnessSilence = 0
	}
	t.previousTick, t.lastTick = t.lastTick.Reading, now
	return t.total.Timebases.MinElapsedSince(previous.Timebases) - (t.total.RunTime - previous.RunTime)
}
