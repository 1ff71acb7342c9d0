package eventloop

import "time"

const (
	// loadInterval is the least time over which a utilization is measured.
	loadInterval = 20 * time.Millisecond
	// A thread is overloaded once it has worked for maxExcess more than sustainablePercent of some period up to now.
	// A flood thus takes a millisecond to detect, and the random bursts of a moderate load are ignored.
	sustainablePercent = 70
	maxExcess          = 300 * time.Microsecond
)

// loadMeter measures how busy a thread is. Any time outside its waits counts as work.
type loadMeter struct {
	intervalStart, lastWaitEnd time.Duration
	// workDuration is that of the interval, and excess the work above sustainablePercent, both until lastWaitEnd.
	workDuration, excess time.Duration
}

func newLoadMeter(now time.Duration) loadMeter {
	return loadMeter{intervalStart: now, lastWaitEnd: now}
}

func (m *loadMeter) getExcess(now time.Duration) time.Duration {
	return m.excess + (now-m.lastWaitEnd)*(100-sustainablePercent)/100
}

func (m *loadMeter) isOverloaded(now time.Duration) bool { return m.getExcess(now) > maxExcess }

// observeWait returns the utilization of the interval, if the wait from start to end completes one.
func (m *loadMeter) observeWait(start, end time.Duration) (utilizationPercent int64, isIntervalOver bool) {
	// The upper bound lets an overload of any length end with its cause.
	m.excess = max(0, min(m.getExcess(start), 2*maxExcess)-(end-start)*sustainablePercent/100)
	m.workDuration += start - m.lastWaitEnd
	m.lastWaitEnd = end
	elapsed := end - m.intervalStart
	if elapsed < loadInterval {
		return 0, false
	}
	utilizationPercent = int64(100 * m.workDuration / elapsed)
	m.intervalStart, m.workDuration = end, 0
	return utilizationPercent, true
}
