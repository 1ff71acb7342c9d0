package continuity

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
)

const (
	// minPause is the time between two ticks above which the process was paused, or a timebase is fast.
	minPause = time.Second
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
	// pendingStep is the step of the host clock that total omits (host_step.go).
	pendingStep time.Duration
}

func getStep(start, end time.Duration) time.Duration {
	return min(max(0, model.SubtractSaturating(end, start)), maxStep)
}

func (t *timer) getInstant(now Sample) instant {
	host, counter := getStep(t.lastTick.Host, now.Host), getStep(t.lastTick.Counter, now.Counter)
	slower, faster := min(host, counter), max(host, counter)
	result := t.total
	result.Timebases.Host += host
	result.Timebases.Counter += counter

	// Some hypervisors advance the clocks of a resumed image. Only a witness that ran tells this from a pause of the replica.
	if faster > MaxGap {
		result.RunTime += min(slower, getStep(t.lastTick.WitnessRunTime, now.WitnessRunTime))
	} else {
		result.RunTime += slower
	}

	// A timebase that shows a pause before every tick is fast, and would make every peer appear to be behind.
	switch {
	case t.lastTick.MaxElapsedSince(t.previousTick) <= minPause:
		result.Measured += faster
	case t.lastTick.MinElapsedSince(t.previousTick) <= minPause || slower > MaxGap:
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
	if isSecondStep {
		t.countPendingStep()
	}
	t.previousTick, t.lastTick = t.lastTick.Reading, now
	return t.total.Timebases.MinElapsedSince(previous.Timebases) - (t.total.RunTime - previous.RunTime)
}
