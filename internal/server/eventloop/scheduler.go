package eventloop

import (
	"container/heap"
	"container/list"
	"time"
)

const (
	// congestionDelay is how long a caller must have had a backlog before its connections are served by rank, not by arrival.
	// It outlasts the backlog that a short stall leaves, of which the highest ranks would otherwise bear the whole delay.
	congestionDelay = 250 * time.Millisecond
	// Idle time cancels idleWeight times as much backlog, so a short pause of the clients does not end a congestion.
	idleWeight        = 10
	maxEarlierBacklog = time.Second
	// coalescingDelay is how long a multiplexed connection of a congested caller collects requests while others have work.
	coalescingDelay = 5 * time.Millisecond
	// A caller that has had a backlog for minLongTurnBacklog gets longTurnDuration while no other is ready.
	// The write that ends a turn would otherwise take a fifth of its time.
	minLongTurnBacklog = 2 * time.Millisecond
	longTurnDuration   = 4 * turnDuration
	// starvationDelay is how long a connection can be passed over because of its rank.
	starvationDelay = 4 * time.Second
	// A connection without a backlog of its own may hold a revocation. After promotionDelay it gets a long turn regardless of its
	// rank, but only one of a caller in each promotionInterval. maxPreemptionCount turns in a row that leave work show a backlog.
	// A multiplexed connection with a backlog gets such turns only for its input.
	promotionDelay     = 20 * time.Millisecond
	promotionInterval  = time.Millisecond
	maxPreemptionCount = 4
)

// scheduler orders the ready connections of a loop, by deficit round robin between their callers.
type scheduler struct {
	callers map[string]*callerQueue
	// A caller with a ready connection is in one of these lists, unless its turn is running.
	ready, preempted callerList
}

// callerQueue is the connections of one caller on one loop.
type callerQueue struct {
	caller          string
	connectionCount int
	next            *callerQueue
	// isActive is true from when a connection becomes ready until a turn ends with none.
	isActive    bool
	activeSince time.Duration
	// earlierBacklog is the time of the active periods before the present one, less the idle times weighted by idleWeight.
	earlierBacklog, idleSince time.Duration
	// debt is the time by which the caller has exceeded its turns.
	debt     time.Duration
	sequence uint64
	backlog  connectionHeap
	// coalescing holds ready connections that are not yet in backlog, in the order of their arrival.
	coalescing []*Connection
	// promotable holds each ranked *Connection in backlog that may hold a revocation, in the order of their arrival there.
	promotable list.List
	promotedAt time.Duration
}

func newScheduler() scheduler { return scheduler{callers: map[string]*callerQueue{}} }

func (s *scheduler) addConnection(caller string) *callerQueue {
	queue := s.callers[caller]
	if queue == nil {
		queue = &callerQueue{caller: caller}
		s.callers[caller] = queue
	}
	queue.connectionCount++
	return queue
}

func (s *scheduler) removeConnection(queue *callerQueue) {
	queue.connectionCount--
	if queue.connectionCount == 0 {
		delete(s.callers, queue.caller)
	}
}

// enqueueConnection makes c wait for a turn of its caller.
func (s *scheduler) enqueueConnection(c *Connection, now time.Duration) {
	queue := c.queue
	if !queue.isActive {
		queue.isActive, queue.activeSince = true, now
		queue.earlierBacklog = max(queue.earlierBacklog-idleWeight*(now-queue.idleSince), 0)
		s.ready.pushCaller(queue)
	}
	queue.sequence++
	c.isQueued = true
	c.position = queuePosition{sequence: queue.sequence, queuedAt: now}
	isCongested := queue.getBacklogDuration(now) > congestionDelay
	if isCongested {
		c.position.rank = c.rank
	}
	if isCongested && c.isMultiplexed && c.preemptionCount == 0 {
		queue.coalescing = append(queue.coalescing, c)
	} else {
		queue.addToBacklog(c)
	}
}

func (s *scheduler) hasReadyCaller() bool { return s.ready.first != nil }

func (s *scheduler) isIdle() bool { return s.ready.first == nil && s.preempted.first == nil }

func (s *scheduler) startTurn() *callerQueue { return s.ready.popCaller() }

// getTurnDuration returns the length of the turn that queue has just started.
func (s *scheduler) getTurnDuration(queue *callerQueue, now time.Duration) time.Duration {
	if s.isIdle() && now-queue.activeSince > minLongTurnBacklog {
		return longTurnDuration
	}
	return turnDuration
}

func (s *scheduler) endTurn(queue *callerQueue, now, deadline time.Duration) {
	if queue.hasReadyConnection() {
		queue.debt = now - deadline
		s.preempted.pushCaller(queue)
	} else {
		queue.isActive, queue.debt = false, 0
		queue.earlierBacklog, queue.idleSince = min(queue.getBacklogDuration(now), maxEarlierBacklog), now
	}
}

func (s *scheduler) resumePreemptedCallers() {
	for s.preempted.first != nil {
		s.ready.pushCaller(s.preempted.popCaller())
	}
}

func (s *scheduler) advanceStarvedConnections(now time.Duration) {
	for _, queue := range s.callers {
		for _, c := range queue.backlog {
			if now-c.position.queuedAt > starvationDelay {
				c.position.rank = 0
			}
		}
		heap.Init(&queue.backlog)
	}
}

func (q *callerQueue) getBacklogDuration(now time.Duration) time.Duration {
	return q.earlierBacklog + now - q.activeSince
}

func (q *callerQueue) hasReadyConnection() bool { return len(q.backlog) > 0 || len(q.coalescing) > 0 }

func (q *callerQueue) takeConnection(now time.Duration) *Connection {
	for len(q.coalescing) > 0 && (len(q.backlog) == 0 || now-q.coalescing[0].position.queuedAt >= coalescingDelay) {
		q.addToBacklog(q.coalescing[0])
		q.coalescing[0] = nil
		q.coalescing = q.coalescing[1:]
	}
	return q.removeFromBacklog(q.backlog[0])
}

// takePromotedConnection returns nil unless a promotion is due.
func (q *callerQueue) takePromotedConnection(now time.Duration) *Connection {
	oldest := q.promotable.Front()
	if oldest == nil || now-q.promotedAt < promotionInterval || now-oldest.Value.(*Connection).position.queuedAt < promotionDelay {
		return nil
	}
	q.promotedAt = now
	return q.removeFromBacklog(oldest.Value.(*Connection))
}

func (q *callerQueue) addToBacklog(c *Connection) {
	heap.Push(&q.backlog, c)
	q.updatePromotion(c)
}

func (q *callerQueue) updatePromotion(c *Connection) {
	isInBacklog := c.position.heapIndex < len(q.backlog) && q.backlog[c.position.heapIndex] == c
	mayHoldRevocation := !c.HasBacklog() || c.isMultiplexed && c.hasUnhandledInput()
	if isInBacklog && mayHoldRevocation && c.position.rank != 0 && c.position.promotableElement == nil {
		c.position.promotableElement = q.promotable.PushBack(c)
	}
}

func (q *callerQueue) removeFromBacklog(c *Connection) *Connection {
	heap.Remove(&q.backlog, c.position.heapIndex)
	if c.position.promotableElement != nil {
		q.promotable.Remove(c.position.promotableElement)
	}
	c.isQueued = false
	return c
}

// callerList is a first-in, first-out queue.
type callerList struct{ first, last *callerQueue }

func (l *callerList) pushCaller(queue *callerQueue) {
	if l.first == nil {
		l.first = queue
	} else {
		l.last.next = queue
	}
	l.last = queue
}

func (l *callerList) popCaller() *callerQueue {
	queue := l.first
	l.first, queue.next = queue.next, nil
	return queue
}

// queuePosition orders a caller's connections: the lowest rank first, and within it the lowest sequence.
type queuePosition struct {
	rank     int64
	sequence uint64
	queuedAt time.Duration
	// These locate the connection in backlog and, unless nil, in promotable.
	heapIndex         int
	promotableElement *list.Element
}

type connectionHeap []*Connection

func (h connectionHeap) Len() int { return len(h) }

func (h connectionHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position.heapIndex, h[j].position.heapIndex = i, j
}

func (h connectionHeap) Less(i, j int) bool {
	a, b := &h[i].position, &h[j].position
	return a.rank < b.rank || a.rank == b.rank && a.sequence < b.sequence
}

func (h *connectionHeap) Push(value any) {
	value.(*Connection).position.heapIndex = len(*h)
	*h = append(*h, value.(*Connection))
}

func (h *connectionHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}
