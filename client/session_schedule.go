package client

import (
	"container/heap"
	"math"
	"time"
)

// maxClockTime is later than every value of readClock.
const maxClockTime = time.Duration(math.MaxInt64)

func (t *sessionTable) getDeadline(s *session) time.Duration {
	if s.isStarting {
		return maxClockTime
	}
	return t.clock.convertTime(s.endsAt)
}

func (t *sessionTable) getConfirmedTime(s *session) time.Duration {
	if s.isFollowed {
		return max(s.confirmedAt, t.confirmedAt)
	}
	return s.confirmedAt
}

func (t *sessionTable) getLeaseEnd(s *session) time.Duration {
	return t.getConfirmedTime(s) + t.gracePeriod
}

func (t *sessionTable) getWakeTime(s *session) time.Duration {
	return min(t.getDeadline(s), t.getLeaseEnd(s), t.getPollTime(s))
}

// scheduleSession must follow each change that can make s due earlier. A confirmation only postpones, so it visits no session.
func (t *sessionTable) scheduleSession(s *session) {
	s.wakeAt = t.getWakeTime(s)
	heap.Fix(&t.byWake, s.heapIndex)
}

func (t *sessionTable) scheduleAllSessions() {
	for _, s := range t.byWake {
		s.wakeAt = t.getWakeTime(s)
	}
	heap.Init(&t.byWake)
}

// wakeHeap is a heap.Interface with the earliest wakeAt first.
type wakeHeap []*session

func (h wakeHeap) Len() int           { return len(h) }
func (h wakeHeap) Less(i, j int) bool { return h[i].wakeAt < h[j].wakeAt }

func (h wakeHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *wakeHeap) Push(value any) {
	added := value.(*session)
	added.heapIndex, *h = len(*h), append(*h, added)
}

func (h *wakeHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}
