package peer

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxHandshakeCount bounds the unauthenticated connections.
	maxHandshakeCount = 512
	// minIdleAge is how long a connection has to send its ClientHello before it can be evicted. A peer sends it at once.
	minIdleAge = 200 * time.Millisecond
	// minStalledAge is how long a connection with a ClientHello has to send its Hello, which takes one round trip.
	minStalledAge        = 600 * time.Millisecond
	evictionPollInterval = 5 * time.Millisecond
)

var errEvicted = errors.New("newer connections needed the slot of this unfinished handshake")

// handshakeSlot belongs to an inbound connection that has not finished its handshake.
type handshakeSlot struct {
	cancel         func(cause error)
	acceptedAt     time.Time
	hasClientHello atomic.Bool
}

// handshakeSlots evicts stalled connections when it is full.
// Otherwise a peer would wait behind them in the listen backlog for longer than its handshakeTimeout.
type handshakeSlots struct {
	mutex sync.Mutex
	// slots ascends by acceptedAt.
	slots []*handshakeSlot
}

// acquireSlot adds slot. It waits for at most minStalledAge.
func (h *handshakeSlots) acquireSlot(slot *handshakeSlot) {
	for !h.tryAcquireSlot(slot) {
		time.Sleep(evictionPollInterval)
	}
}

func (h *handshakeSlots) tryAcquireSlot(slot *handshakeSlot) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.slots) >= maxHandshakeCount {
		index := h.findEvictableSlot()
		if index < 0 {
			return false
		}
		h.slots[index].cancel(errEvicted)
		h.slots = slices.Delete(h.slots, index, index+1)
	}
	slot.acceptedAt, h.slots = time.Now(), append(h.slots, slot)
	return true
}

// findEvictableSlot returns an index, or -1. It selects a connection with a ClientHello
// only if those have most of the slots, so that idle connections cannot evict a slow peer.
func (h *handshakeSlots) findEvictableSlot() int {
	now, idleCount := time.Now(), 0
	for index, slot := range h.slots {
		if slot.hasClientHello.Load() {
			continue
		} else if now.Sub(slot.acceptedAt) >= minIdleAge {
			return index
		}
		idleCount++
	}
	if idleCount < len(h.slots)/2 && now.Sub(h.slots[0].acceptedAt) >= minStalledAge {
		return 0
	}
	return -1
}

// releaseSlot does nothing if slot was evicted.
func (h *handshakeSlots) releaseSlot(slot *handshakeSlot) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index := slices.Index(h.slots, slot); index >= 0 {
		h.slots = slices.Delete(h.slots, index, index+1)
	}
}
