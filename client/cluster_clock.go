package client

import "time"

// clusterClock relates the cluster's time to readClock. The zero value has no observation.
type clusterClock struct {
	// The cluster's time was at most latest when readClock was sentAt.
	sentAt time.Duration
	latest time.Time
}

// convertTime returns a lower bound on readClock at clusterTime, if that clock's rate is wrong by at most 1,000 ppm.
func (c *clusterClock) convertTime(clusterTime time.Time) time.Duration {
	const maxOffset = 100 * 365 * 24 * time.Hour // Sub saturates, so the sum could overflow.
	offset := min(max(clusterTime.Sub(c.latest), -maxOffset), maxOffset)
	return c.sentAt + offset - offset.Abs()/1000
}

// observeInterval takes the decision interval of a request that was sent at sentAt and answered by now. It keeps
// the observation with the tighter bound, unless the interval shows that readClock has stood still since the earlier one.
func (c *clusterClock) observeInterval(earliest, latest time.Time, sentAt, now time.Duration) (hasStoodStill bool) {
	hasStoodStill = !c.latest.IsZero() && c.convertTime(earliest) > now
	if hasStoodStill || c.latest.IsZero() || sentAt > c.convertTime(latest) {
		c.sentAt, c.latest = sentAt, latest
	}
	return hasStoodStill
}
