// Package coalesce groups items that arrive faster than a given rate, so that they share a fixed cost such as a system call.
// Items that arrive more slowly are not delayed. See journal/decisions/write-path.md.
package coalesce

import (
	"sync"
	"time"
)

// BurstCount items are not delayed after an idle period.
const BurstCount = 16

// Queue is a token bucket whose excess items wait together for the next token. It is safe for concurrent use.
type Queue[Item any] struct {
	interval    time.Duration
	handleGroup func([]Item)

	mutex   sync.Mutex
	pending []Item
	// tokenAt is the time of the last token that was taken.
	tokenAt time.Time
}

// NewQueue returns a Queue that gains one token in each interval. Each call of handleGroup has its own goroutine.
func NewQueue[Item any](interval time.Duration, handleGroup func([]Item)) *Queue[Item] {
	return &Queue[Item]{interval: interval, handleGroup: handleGroup}
}

// DeferItem reports whether handleGroup will get item, which it does within one interval. Otherwise the caller must handle item.
func (q *Queue[Item]) DeferItem(item Item) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) == 0 {
		now := time.Now()
		delay := max(q.tokenAt.Sub(now), -BurstCount*q.interval) + q.interval
		if q.tokenAt = now.Add(delay); delay <= 0 {
			return false
		}
		time.AfterFunc(delay, q.flushGroup)
	}
	q.pending = append(q.pending, item)
	return true
}

func (q *Queue[Item]) flushGroup() {
	q.mutex.Lock()
	group := q.pending
	q.pending = nil
	q.mutex.Unlock()
	q.handleGroup(group)
}
