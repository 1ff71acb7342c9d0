package replica

import "sync"

// waiterSet holds the calls that wait for a later View. Each is woken only
// when its own Wait is over. The zero value is empty.
type waiterSet struct {
	mutex sync.Mutex
	waits map[chan struct{}]Wait
	// checked is the View that every entry of waits was last compared with.
	checked *View
}

// addWait returns a channel that is closed once wait is over.
func (s *waiterSet) addWait(wait Wait, node *Node) chan struct{} {
	over := make(chan struct{})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if wait.IsOver(node.GetView()) {
		close(over)
		return over
	}
	if s.waits == nil {
		s.waits = map[chan struct{}]Wait{}
	}
	s.waits[over] = wait
	return over
}

func (s *waiterSet) removeWait(over chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.waits, over)
}

// wakeWaiters ends the waits that are over in view.
func (s *waiterSet) wakeWaiters(view *View) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.checked
	s.checked = view
	if previous != nil && previous.releasedIndex == view.releasedIndex && previous.confirmedRound == view.confirmedRound &&
		previous.getProvenRound() == view.getProvenRound() && view.getFailure() == nil {
		return
	}
	for over, wait := range s.waits {
		if wait.IsOver(view) {
			close(over)
			delete(s.waits, over)
		}
	}
}
