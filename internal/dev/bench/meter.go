package bench

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/dev/history"
)

// outageResolution is the width of the time slots from which outages are derived.
const outageResolution = history.Time(time.Millisecond)

const (
	slotHasSuccess uint32 = 1 << iota
	slotHasFailure
	// slotPausesTraffic marks a time in which the site sends no check.
	slotPausesTraffic
)

// checkClass is a check's relation to the writes of its key. Every check also counts in the figures for all checks.
type checkClass int

const (
	uncontendedClass checkClass = iota
	// contendedClass is a check that was sent or answered while a write of its key was in flight.
	contendedClass
	// afterAcknowledgementClass is a check of a grant that has just been acknowledged.
	afterAcknowledgementClass
	checkClassCount
)

// window is the schedule of one load. Only calls scheduled in [start, end) are measured.
type window struct{ warmUpStart, start, end history.Time }

func newWindow(warmUpStart history.Time, warmUp, duration time.Duration) window {
	start := warmUpStart + history.Time(warmUp)
	return window{warmUpStart, start, start + history.Time(duration)}
}

// getTime returns the time at offset from the start of the measurement.
func (w window) getTime(offset time.Duration) history.Time { return w.start + history.Time(offset) }

// drawTime returns a uniformly drawn time of span.
func (w window) drawTime(span timeSpan, random *rand.Rand) history.Time {
	return w.getTime(span.start + time.Duration(random.Float64()*float64(span.end-span.start)))
}

func (w window) isMeasured(scheduled history.Time) bool {
	return scheduled >= w.start && scheduled < w.end
}

func (w window) getSecondCount() int { return int((w.end-w.start-1)/history.Time(time.Second)) + 1 }

// siteMeter collects the latencies of one site. It attributes each call to its scheduled time.
type siteMeter struct {
	window
	name            string
	seconds         []secondMeter
	slots           []atomic.Uint32
	classes         [checkClassCount]histogram
	lateness        histogram
	grants, retries histogram
	// hostStarts holds the time that each moved host took to connect. cascadeRevokes holds the revoke of the fault mass-endings.
	hostStarts, cascadeRevokes histogram
	deniedCount                atomic.Uint64
	// phase is nil outside the workload Overload.
	phase *phaseMeter

	// failureCounts maps a failureKey to an *atomic.Uint64. A lock would stall the pacers when most calls fail.
	failureCounts sync.Map
}

type failureKey struct{ Call, Reason string }

type secondMeter struct {
	checks, revokes histogram
	// lateChecks holds the latencies of the answers that checks counts as failed because they missed checkDeadline.
	lateChecks histogram
}

// summarizeWithoutDeadline counts a late answer at its latency, so that only an error is infinite.
func (s *secondMeter) summarizeWithoutDeadline() Latency {
	var merged histogram
	merged.addHistogram(&s.checks)
	merged.addHistogram(&s.lateChecks)
	merged.failedCount.Add(-s.lateChecks.summarizeLatency().Count)
	return merged.summarizeLatency()
}

func mergeSeconds(seconds []secondMeter) *secondMeter {
	total := &secondMeter{}
	for i := range seconds {
		total.checks.addHistogram(&seconds[i].checks)
		total.lateChecks.addHistogram(&seconds[i].lateChecks)
		total.revokes.addHistogram(&seconds[i].revokes)
	}
	return total
}

func newSiteMeter(name string, w window) *siteMeter {
	return &siteMeter{
		window: w, name: name,
		seconds: make([]secondMeter, w.getSecondCount()),
		slots:   make([]atomic.Uint32, (w.end-w.start)/outageResolution+1),
	}
}

func (m *siteMeter) getSecond(scheduled history.Time) *secondMeter {
	return &m.seconds[(scheduled-m.start)/history.Time(time.Second)]
}

func (m *siteMeter) addLateness(scheduled, sent history.Time) {
	if m.isMeasured(scheduled) {
		m.lateness.addCall(time.Duration(sent-scheduled), false)
	}
}

func (m *siteMeter) addCheck(scheduled history.Time, latency time.Duration, failure string, isAllowed bool, class checkClass) {
	if !m.isMeasured(scheduled) {
		return
	}
	if m.phase != nil {
		m.phase.addCall(scheduled, latency, failure)
	}
	if failure == "" && !isAllowed {
		m.deniedCount.Add(1)
	}
	if failure == "" && latency > checkDeadline {
		failure = "LATE"
		m.getSecond(scheduled).lateChecks.addCall(latency, false)
	}
	m.addFailures(failureKey{"check", failure}, 1)
	m.classes[class].addCall(latency, failure != "")
	m.getSecond(scheduled).checks.addCall(latency, failure != "")
	state := slotHasSuccess
	if failure != "" {
		state = slotHasFailure
	}
	if slot := &m.slots[(scheduled-m.start)/outageResolution]; slot.Load()&state == 0 {
		slot.Or(state)
	}
}

func (m *siteMeter) addWrite(scheduled history.Time, latency time.Duration, class writeClass, failure string) {
	if !m.isMeasured(scheduled) {
		return
	}
	m.addFailures(failureKey{"write", failure}, 1)
	histograms := [writeClassCount]*histogram{grantClass: &m.grants, revokeClass: &m.getSecond(scheduled).revokes, retryClass: &m.retries}
	histograms[class].addCall(latency, failure != "")
}

func (m *siteMeter) addFailures(key failureKey, count uint64) {
	if key.Reason == "" {
		return
	}
	counter, found := m.failureCounts.Load(key)
	if !found {
		counter, _ = m.failureCounts.LoadOrStore(key, new(atomic.Uint64))
	}
	counter.(*atomic.Uint64).Add(count)
}

func (m *siteMeter) getFailureCounts() map[failureKey]uint64 {
	counts := map[failureKey]uint64{}
	for key, counter := range m.failureCounts.Range {
		counts[key.(failureKey)] = counter.(*atomic.Uint64).Load()
	}
	return counts
}

// markTrafficPause keeps failures on both sides of a pause that contains instant from counting as one outage.
func (m *siteMeter) markTrafficPause(instant history.Time) {
	m.slots[(instant-m.start)/outageResolution].Or(slotPausesTraffic)
}

// getLongestOutage returns the longest span from a failed check to the last one before a success.
func (m *siteMeter) getLongestOutage() time.Duration {
	longest, firstFailure := 0, -1
	for i := range m.slots {
		switch state := m.slots[i].Load(); {
		case state&(slotHasSuccess|slotPausesTraffic) != 0:
			firstFailure = -1
		case state&slotHasFailure != 0:
			if firstFailure < 0 {
				firstFailure = i
			}
			longest = max(longest, i-firstFailure+1)
		}
	}
	return time.Duration(longest) * time.Duration(outageResolution)
}

// meterSnapshot carries the counts of a siteMeter to another process.
type meterSnapshot struct {
	Counts   []uint64
	Slots    []uint32
	Failures map[failureKey]uint64
}

// visitCounters calls visit for every counter, in an order that depends only on the window.
func (m *siteMeter) visitCounters(visit func(*atomic.Uint64)) {
	histograms := []*histogram{&m.lateness, &m.grants, &m.retries, &m.hostStarts, &m.cascadeRevokes}
	for i := range m.classes {
		histograms = append(histograms, &m.classes[i])
	}
	for i := range m.seconds {
		histograms = append(histograms, &m.seconds[i].checks, &m.seconds[i].lateChecks, &m.seconds[i].revokes)
	}
	visit(&m.deniedCount)
	for _, h := range histograms {
		visit(&h.failedCount)
		for i := range h.buckets {
			visit(&h.buckets[i])
		}
	}
}

func (m *siteMeter) takeSnapshot() meterSnapshot {
	snapshot := meterSnapshot{Failures: m.getFailureCounts()}
	m.visitCounters(func(counter *atomic.Uint64) { snapshot.Counts = append(snapshot.Counts, counter.Load()) })
	for i := range m.slots {
		snapshot.Slots = append(snapshot.Slots, m.slots[i].Load())
	}
	return snapshot
}

// addSnapshot requires a snapshot of the same window.
func (m *siteMeter) addSnapshot(snapshot meterSnapshot) {
	m.visitCounters(func(counter *atomic.Uint64) {
		counter.Add(snapshot.Counts[0])
		snapshot.Counts = snapshot.Counts[1:]
	})
	for i, state := range snapshot.Slots {
		m.slots[i].Or(state)
	}
	for key, count := range snapshot.Failures {
		m.addFailures(key, count)
	}
}
