//go:build !linux || portable_poller

package eventloop

import (
	"errors"
	"sync"
	"time"
)

const (
	inputEvent uint32 = 1 << iota
	inputEndEvent
	outputEvent
	closeEvents
)

// event has the fields of an epoll event.
type event struct {
	Fd     int32
	Events uint32
}

// poller is a queue of the events that the goroutines of its sockets report.
type poller struct {
	mutex     sync.Mutex
	events    []event
	hasEvents chan struct{}
}

func newPoller() (*poller, error) { return &poller{hasEvents: make(chan struct{}, 1)}, nil }

func (*poller) closeDescriptors() {}

func (p *poller) addSocket(socket *Socket) error { return socket.setPoller(p) }

func (*poller) getDescriptor() int { return -1 }

func (*poller) watchDescriptor(int) error { return errors.ErrUnsupported }

// removeDescriptor does nothing: no descriptor is used twice, so a late event only wakes the loop.
func (*poller) removeDescriptor(int) {}

func (*poller) suspendDescriptor(int) {}

func (p *poller) wakeUp() { p.postEvents(-1, inputEvent) }

func (p *poller) postEvents(descriptor int, events uint32) {
	p.mutex.Lock()
	p.events = append(p.events, event{int32(descriptor), events})
	p.mutex.Unlock()
	select {
	case p.hasEvents <- struct{}{}:
	default:
	}
}

// waitForEvents may return none before the timeout.
func (p *poller) waitForEvents(timeout time.Duration, _ bool) (events []event) {
	if timeout > 0 {
		select {
		case <-p.hasEvents:
		case <-time.After(timeout):
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	events, p.events = p.events, nil
	return events
}
