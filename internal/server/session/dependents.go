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
	byImpact [impactCount][]*session
	// takenCount is the number of elements that have left the queue of mayShorten.
	takenCount int
	// ready has an element while a queue has one.
	ready chan struct{}
}

func (q *workQueue) addSession(s *session, changeImpact impact) {
	if changeImpact > s.queuedImpact {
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

// takeSessions removes up to maxCount sessions of each impact from q, so that neither queue starves the other.
func (d *dependents) takeSessions(q *workQueue, maxCount int) (taken []*session, takenCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for queuedImpact := mayShorten; queuedImpact > noImpact; queuedImpact-- {
		queued := q.byImpact[queuedImpact]
		count := min(len(queued), maxCount)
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
