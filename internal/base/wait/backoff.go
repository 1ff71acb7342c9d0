package wait

import "time"

// Backoff is a delay that doubles with each use. The zero value starts at the minimum.
type Backoff struct{ delay time.Duration }

// GetNextDelay returns twice the previous delay, within minDelay and maxDelay. It adds no jitter.
func (b *Backoff) GetNextDelay(minDelay, maxDelay time.Duration) time.Duration {
	b.delay = min(max(2*b.delay, minDelay), maxDelay)
	return b.delay
}
