package check

import (
	"context"
	"errors"
	"sync"

	"polaris.example/grantd/internal/protocol"
)

// Forwarder is a Backend whose checks can each wait for a different time, because another server decides them.
type Forwarder interface {
	// ForwardChecks decides all of checks without blocking. It owns each until it passes its index to onDecided, from any goroutine.
	ForwardChecks(checks []protocol.Check, onDecided func(index int))
}

// forwardedChecks is a pending batch of a Stream whose checks are answered as their results arrive.
type forwardedChecks struct {
	stream  *Stream
	pending *pendingBatch
	ids     []uint64
	// answeredCount belongs to the owner's thread.
	answeredCount int

	mutex sync.Mutex
	// decidedIndexes is not empty only while a call of answerDecidedChecks is posted.
	decidedIndexes []int
}

func (f *forwardedChecks) addDecidedCheck(index int) {
	f.mutex.Lock()
	f.decidedIndexes = append(f.decidedIndexes, index)
	isFirst := len(f.decidedIndexes) == 1
	f.mutex.Unlock()
	if isFirst {
		f.stream.owner.Post(f.answerDecidedChecks)
	}
}

func (f *forwardedChecks) answerDecidedChecks() {
	decided := slicePool.Get().(*sliceBuffers)
	defer decided.releaseBuffers()
	decided.batch.Caller = f.pending.batch.Caller
	f.mutex.Lock()
	for _, index := range f.decidedIndexes {
		decided.batch.Checks, decided.ids = append(decided.batch.Checks, f.pending.batch.Checks[index]), append(decided.ids, f.ids[index])
	}
	f.decidedIndexes = f.decidedIndexes[:0]
	f.mutex.Unlock()
	if f.answeredCount += len(decided.ids); f.answeredCount == len(f.ids) {
		f.stream.pendingCount--
		defer f.pending.request.Finish()
	}
	// Nobody receives the answers of a canceled owner.
	if !errors.Is(f.stream.owner.GetContext().Err(), context.Canceled) {
		f.stream.answerChecks(decided)
	}
}
