package client

import "time"

const (
	// maxUpperBoundLag is how far the cluster's time may trail the upper bound of the checks' decision intervals.
	maxUpperBoundLag = 50 * time.Millisecond
	// widenedLifetime is how long narrower intervals, as from another replica, do not replace a widened one.
	widenedLifetime = time.Second
	// maxClockOffset bounds the durations that are added to a value of readClock, so that no sum overflows.
	maxClockOffset = 100 * 365 * 24 * time.Hour
)

// clockObservation states that the cluster's time was at most latest when readClock was sentAt. The zero value is none.
type clockObservation struct {
	sentAt time.Duration
	latest time.Time
}

// convertTime returns a lower bound on readClock at clusterTime, if that clock's rate is wrong by at most 1,000 ppm.
func (o clockObservation) convertTime(clusterTime time.Time) time.Duration {
	offset := min(max(clusterTime.Sub(o.latest), -maxClockOffset), maxClockOffset)
	return o.sentAt + offset - offset.Abs()/1000
}

// clusterClock relates the cluster's time to readClock. The zero value has no observation.
type clusterClock struct {
	tightest clockObservation
	// widened is set while the intervals end later than tightest predicts, as when they cover a step of the witnesses.
	widened clockObservation
}

// convertTime returns a lower bound on readClock when the upper bound of the decision intervals reaches clusterTime.
func (c *clusterClock) convertTime(clusterTime time.Time) time.Duration {
	if c.widened.latest.IsZero() {
		return c.tightest.convertTime(clusterTime)
	}
	return min(c.tightest.convertTime(clusterTime), c.widened.convertTime(clusterTime))
}

// observeInterval takes the decision interval of a request that was sent at sentAt and answered by now, and reports whether
// convertTime now returns earlier results. It keeps the observation with the tighter bound, unless the interval shows
// that readClock has stood still since the earlier one.
func (c *clusterClock) observeInterval(earliest, latest time.Time, sentAt, now time.Duration) (isEarlier bool) {
	hadObservation, previous := !c.tightest.latest.IsZero(), c.convertTime(latest)
	if !hadObservation || c.tightest.convertTime(earliest) > now || sentAt > c.tightest.convertTime(latest) {
		c.tightest = clockObservation{sentAt: sentAt, latest: latest}
	}
	if now-c.widened.sentAt >= widenedLifetime {
		c.widened = clockObservation{}
	}
	if c.convertTime(latest) > now+maxUpperBoundLag {
		// The duration of a slow request does not count in full, because that would end sessions early.
		c.widened = clockObservation{sentAt: max(sentAt, now-maxUpperBoundLag), latest: latest}
	}
	return hadObservation && c.convertTime(latest) < previous
}
