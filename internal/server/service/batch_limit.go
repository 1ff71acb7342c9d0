package service

import (
	"context"
	"sync"
	"time"
)

const (
	// batchLimitDoublingTime is how long after a refusal a caller's limit is twice as high.
	// The limit grows, so that it follows the capacity and the leader keeps refusing the excess.
	batchLimitDoublingTime = 2 * time.Second
	// A batch beyond the limit waits for batchTimeoutPerWrite for each of its writes, because receiving a large one again costs more.
	batchTimeoutPerWrite = 500 * time.Microsecond
)

// batchLimiter holds back the batches that the leader would refuse, before they are validated and sent to it. After a refusal by
// the leader, a caller may have only as many writes in progress here as it had then. The zero value is ready for use.
type batchLimiter struct {
	mutex sync.Mutex
	// callers has the subjects with a batch in progress.
	callers map[string]*batchUsage
}

type batchUsage struct {
	writeCount int
	// limit was writeCount at refusedAt, which is zero before the first refusal.
	limit     int
	refusedAt time.Time
	// finished, unless nil, is closed when the next batch finishes.
	finished chan struct{}
}

// startBatch reports whether subject may start writeCount more writes. If so, finishBatch must follow.
func (l *batchLimiter) startBatch(ctx context.Context, subject string, writeCount int) bool {
	finished := l.tryStartBatch(subject, writeCount, time.Now())
	if finished == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(writeCount)*batchTimeoutPerWrite)
	defer cancel()
	for ; finished != nil; finished = l.tryStartBatch(subject, writeCount, time.Now()) {
		select {
		case <-finished:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// tryStartBatch returns nil if it has started the batch, and otherwise a channel that is closed when another attempt can succeed.
func (l *batchLimiter) tryStartBatch(subject string, writeCount int, now time.Time) <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage := l.callers[subject]
	if usage == nil {
		if usage = (&batchUsage{}); l.callers == nil {
			l.callers = map[string]*batchUsage{}
		}
		l.callers[subject] = usage
	}
	growth := 1 + float64(now.Sub(usage.refusedAt))/float64(batchLimitDoublingTime)
	if !usage.refusedAt.IsZero() && float64(usage.writeCount) >= growth*float64(usage.limit) {
		if usage.finished == nil {
			usage.finished = make(chan struct{})
		}
		return usage.finished
	}
	usage.writeCount += writeCount
	return nil
}

func (l *batchLimiter) finishBatch(subject string, writeCount int, isRefusedByLeader bool, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage := l.callers[subject]
	if usage.finished != nil {
		close(usage.finished)
		usage.finished = nil
	}
	if usage.writeCount -= writeCount; usage.writeCount == 0 {
		delete(l.callers, subject)
	} else if isRefusedByLeader {
		usage.limit, usage.refusedAt = usage.writeCount, now
	}
}
