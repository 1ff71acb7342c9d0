package peer

import (
	"sync"
	"time"

	"polaris.example/grantd/internal/wire"
)

const (
	// These bound one message of a channel, and also all that is queued on it.
	maxControlSize     = 1 << 20
	maxReplicationSize = 65 << 20 // a Raft message of 64 MiB and its envelope
	// maxControlProposalSize is the size of the control queue beyond which proposals take the replication channel.
	maxControlProposalSize = maxControlSize / 2
	// maxMessageAge is how long a message waits for a connection.
	maxMessageAge = time.Second
	// messageOverhead is counted for the memory of each queued message beside its encoded size.
	messageOverhead = 128
)

type message struct {
	envelope *wire.Envelope
	size     int // encoded
	queuedAt time.Time
}

// queue holds the unsent messages of one channel, for one consumer.
type queue struct {
	maxSize int
	wakeup  chan struct{} // signaled by a new message, and by the end of an idle period

	mutex     sync.Mutex
	messages  []message
	size      int // of messages, with their overhead
	connected bool
	usedAt    time.Time
}

func newQueue(maxSize int) *queue {
	return &queue{maxSize: maxSize, wakeup: make(chan struct{}, 1)}
}

func (q *queue) wakeConsumer() {
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

func (q *queue) getSize() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.size
}

// pushMessage reports whether the message fit.
func (q *queue) pushMessage(added message) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.usedAt = added.queuedAt
	if !q.connected {
		q.dropExpired(added.queuedAt)
	}
	if added.size == 0 {
		return true // on the wire it would be a heartbeat
	}
	if q.size+added.size > q.maxSize {
		return false
	}
	q.messages = append(q.messages, added)
	q.size += added.size + messageOverhead
	q.wakeConsumer()
	return true
}

// popBatch moves the oldest messages to batch, until they reach batchSize bytes.
func (q *queue) popBatch(batch []message, batchSize int) []message {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for endSize := q.size - batchSize; len(q.messages) > 0 && q.size > endSize; {
		batch = append(batch, q.popOldest())
	}
	return batch
}

func (q *queue) popOldest() message {
	oldest := q.messages[0]
	q.messages[0] = message{}
	q.messages = q.messages[1:]
	q.size -= oldest.size + messageOverhead
	return oldest
}

func (q *queue) dropExpired(now time.Time) {
	for len(q.messages) > 0 && now.Sub(q.messages[0].queuedAt) > maxMessageAge {
		q.popOldest()
	}
}

// setConnected also drops expired messages. While connected, none expire: they
// wait only for back-pressure, and dropping them would add retries to the load.
func (q *queue) setConnected(connected bool, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.connected = connected
	q.dropExpired(now)
}

// markUsed keeps the channel connected without sending on it.
func (q *queue) markUsed(now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now.Sub(q.usedAt) > idleTimeout {
		q.wakeConsumer()
	}
	q.usedAt = now
}

func (q *queue) isIdle(now time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return now.Sub(q.usedAt) > idleTimeout
}
