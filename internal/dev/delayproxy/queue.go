package delayproxy

import (
	"net"
	"sync"
	"time"
)

const (
	// maxQueuedBytes bounds one direction of a connection. It limits throughput
	// to this many bytes per one-way delay: 220 MB/s at 37.5 ms.
	maxQueuedBytes = 8 << 20
	// chunkOverheadBytes is charged per chunk, so that tiny chunks are bounded too.
	chunkOverheadBytes = 64

	// Reads fill consecutive parts of a slab. Slabs start small, because most
	// connections are nearly idle, and grow while single reads fill them.
	minSlabBytes = 4 << 10
	maxSlabBytes = 256 << 10
	minReadBytes = 1 << 10
)

// chunk is the result of one read. The end of the stream is a chunk without data.
type chunk struct {
	data []byte
	due  time.Time
}

// delayQueue holds one direction of a connection, between one reader and one writer goroutine.
type delayQueue struct {
	delay time.Duration
	// ended is closed once the source has ended or failed.
	ended chan struct{}

	mutex   sync.Mutex
	changed sync.Cond
	// chunks is in the order of arrival, and so of due time, because the delay is constant.
	chunks []chunk
	// queuedBytes < maxQueuedBytes + maxSlabBytes + chunkOverheadBytes.
	queuedBytes int
	isDiscarded bool
}

func newDelayQueue(delay time.Duration) *delayQueue {
	queue := &delayQueue{delay: delay, ended: make(chan struct{})}
	queue.changed.L = &queue.mutex
	return queue
}

// fillFromSource queues source until it ends or fails.
func (q *delayQueue) fillFromSource(source net.Conn) {
	defer close(q.ended)
	slabBytes := minSlabBytes
	var slab []byte
	reader, err := newArrivalReader(source)
	for err == nil {
		if len(slab) < minReadBytes {
			slab = make([]byte, slabBytes)
		}
		var byteCount int
		var arrivedAt time.Time
		if byteCount, arrivedAt, err = reader.readData(slab); err == nil && !q.appendChunk(slab[:byteCount], arrivedAt) {
			return
		}
		if byteCount == slabBytes {
			slabBytes = min(2*slabBytes, maxSlabBytes)
		}
		slab = slab[byteCount:]
	}
	q.appendChunk(nil, time.Now())
}

// appendChunk queues data and waits for free space. It returns false after discardChunks.
func (q *delayQueue) appendChunk(data []byte, arrivedAt time.Time) bool {
	due := arrivedAt.Add(q.delay)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.chunks = append(q.chunks, chunk{data: data, due: due})
	q.queuedBytes += len(data) + chunkOverheadBytes
	q.changed.Broadcast()
	for q.queuedBytes >= maxQueuedBytes && !q.isDiscarded {
		q.changed.Wait()
	}
	return !q.isDiscarded
}

// waitForChunk returns the due time of the oldest chunk, or false after discardChunks.
func (q *delayQueue) waitForChunk() (time.Time, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.chunks) == 0 && !q.isDiscarded {
		q.changed.Wait()
	}
	if q.isDiscarded {
		return time.Time{}, false
	}
	return q.chunks[0].due, true
}

// takeDueChunks removes the chunks that are due. isLast reports the end of the stream.
func (q *delayQueue) takeDueChunks() (buffers net.Buffers, isLast bool) {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.chunks) > 0 && !q.chunks[0].due.After(now) {
		data := q.chunks[0].data
		q.chunks[0] = chunk{}
		q.chunks = q.chunks[1:]
		q.queuedBytes -= len(data) + chunkOverheadBytes
		if isLast = data == nil; !isLast {
			buffers = append(buffers, data)
		}
	}
	q.changed.Broadcast()
	return buffers, isLast
}

// discardChunks wakes both goroutines, which never wait again.
func (q *delayQueue) discardChunks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isDiscarded = true
	q.changed.Broadcast()
}
