package session

import (
	"slices"
	"sync"
	"sync/atomic"
)

// link is an element of the list of the sessions that have one key.
type link struct {
	key            key
	session        *session
	previous, next *link
}

// workQueue holds the sessions of one stream that need an evaluation. dependents.mutex guards it.
type workQueue struct {
	// byImpact has a first-in, first-out queue for each impact. An element counts only while that is the session's queuedImpact.
	byImpact [mayShorten + 1][]*session
	// urgent has the sessions with isUrgent, which have been queued with mayRevoke. They also have an element for mayShorten.
	urgent []*session
	// takenCount is the number of elements that have left the queue of mayShorten.
	takenCount int
	// ready has an element while a queue has one.
	ready chan struct{}
}

func (q *workQueue) addSession(s *session, changeImpact impact) {
	if changeImpact == mayRevoke && !s.isUrgent {
		s.isUrgent, q.urgent = true, append(q.urgent, s)
	}
	if changeImpact = min(changeImpact, mayShorten); changeImpact > s.queuedImpact {
		s.queuedImpact, q.byImpact[changeImpact] = changeImpact, append(q.byImpact[changeImpact], s)
		q.signalWork()
	}
}

func (q *workQueue) signalWork() {
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// dependents finds the sessions of all streams by their keys, and queues them.
type dependents struct {
	mutex      sync.Mutex
	firstLinks map[key]*link
}

// appendVersion stores next in latest, and queues the sessions that its changes affect.
func (d *dependents) appendVersion(previous, next *version, latest *atomic.Pointer[version]) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous.next = next
	latest.Store(next)
	for changed, changeImpact := range next.changes {
		for element := d.firstLinks[changed]; element != nil; element = element.next {
			element.session.queue.addSession(element.session, changeImpact)
		}
	}
}

// queueSessions returns the value of q.takenCount at which every session that is now queued with mayShorten has been taken.
func (d *dependents) queueSessions(q *workQueue, sessions []*session, changeImpact impact) (endCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, s := range sessions {
		q.addSession(s, changeImpact)
	}
	return q.takenCount + len(q.byImpact[mayShorten])
}

// takeSessions removes up to sliceSessionCount sessions from each queue of q, so that none starves another.
func (d *dependents) takeSessions(q *workQueue) (taken []*session, takenCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	urgentCount := min(len(q.urgent), sliceSessionCount)
	for _, s := range q.urgent[:urgentCount] {
		if s.isUrgent = false; s.queuedImpact == mayShorten {
			s.queuedImpact, taken = noImpact, append(taken, s)
		}
	}
	clear(q.urgent[:urgentCount])
	if q.urgent = q.urgent[urgentCount:]; len(q.urgent) > 0 {
		q.signalWork()
	}
	for queuedImpact := mayShorten; queuedImpact > noImpact; queuedImpact-- {
		queued := q.byImpact[queuedImpact]
		count := min(len(queued), sliceSessionCount)
		for _, s := range queued[:count] {
			if s.queuedImpact == queuedImpact {
				s.queuedImpact, taken = noImpact, append(taken, s)
			}
		}
		clear(queued[:count])
		if q.byImpact[queuedImpact] = queued[count:]; count < len(queued) {
			q.signalWork()
		}
		if queuedImpact == mayShorten {
			q.takenCount += count
		}
	}
	return taken, q.takenCount
}

// setKeys stores the keys that an evaluation of s at a version has found. It queues s again if a later version affects them.
func (d *dependents) setKeys(s *session, keys []key, evaluated *version) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !slices.EqualFunc(s.links, keys, func(element link, other key) bool { return element.key == other }) {
		d.removeLinks(s)
		d.addLinks(s, keys)
	}
	for later := evaluated.next; later != nil; later = later.next {
		for _, sessionKey := range keys {
			s.queue.addSession(s, later.changes[sessionKey])
		}
	}
}

// removeSession ensures that s is neither queued nor taken again.
func (d *dependents) removeSession(s *session) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.removeLinks(s)
	s.queuedImpact = noImpact
}

func (d *dependents) addLinks(s *session, keys []key) {
	s.links = make([]link, len(keys))
	for position, sessionKey := range keys {
		element := &s.links[position]
		*element = link{key: sessionKey, session: s, next: d.firstLinks[sessionKey]}
		if d.firstLinks[sessionKey] = element; element.next != nil {
			element.next.previous = element
		}
	}
}

func (d *dependents) removeLinks(s *session) {
	for position := range s.links {
		element := &s.links[position]
		switch {
		case element.previous != nil:
			element.previous.next = element.next
		case element.next != nil:
			d.firstLinks[element.key] = element.next
		default:
			delete(d.firstLinks, element.key)
		}
		if element.next != nil {
			element.next.previous = element.previous
		}
	}
	s.links = nil
}
