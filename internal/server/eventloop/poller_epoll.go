//go:build linux && !portable_poller

package eventloop

import (
	"errors"
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 256
	// socketEvents are edge-triggered, so that a backlog of ready sockets adds nothing to a poll.
	socketEvents = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET

	inputEvent, inputEndEvent, closeEvents = unix.EPOLLIN, unix.EPOLLRDHUP, unix.EPOLLERR | unix.EPOLLHUP
)

// poller is an epoll instance that another goroutine can wake.
type poller struct {
	descriptor, wakeupDescriptor int
	events                       [maxEventCount]unix.EpollEvent
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll_create1: %w", err)
	}
	wakeupDescriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("eventfd: %w", err), unix.Close(descriptor))
	}
	p := &poller{descriptor: descriptor, wakeupDescriptor: wakeupDescriptor}
	// Each write is an edge, so the counter is never read.
	if err := p.addDescriptor(wakeupDescriptor, unix.EPOLLIN|unix.EPOLLET); err != nil {
		p.closeDescriptors()
		return nil, fmt.Errorf("epoll_ctl: %w", err)
	}
	return p, nil
}

func (p *poller) closeDescriptors() {
	_, _ = unix.Close(p.descriptor), unix.Close(p.wakeupDescriptor) // They are released in any case.
}

func (p *poller) addSocket(socket *Socket) error {
	return p.addDescriptor(socket.descriptor, socketEvents)
}

func (p *poller) getDescriptor() int { return p.descriptor }

// watchDescriptor is level-triggered, because one poll of a lent loop can leave events.
func (p *poller) watchDescriptor(descriptor int) error {
	const events = unix.EPOLLIN | unix.EPOLLRDHUP
	if p.modifyDescriptor(descriptor, events) == nil {
		return nil // It was suspended.
	}
	return p.addDescriptor(descriptor, events)
}

// suspendDescriptor ends the events of another poller's descriptor, and keeps its registration. To add
// that again, the kernel would search all sockets of that poller for a cycle, under a global lock.
func (p *poller) suspendDescriptor(descriptor int) {
	_ = p.modifyDescriptor(descriptor, 0) // It fails only for a descriptor that was not added.
}

func (p *poller) modifyDescriptor(descriptor int, events uint32) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_MOD, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

func (p *poller) addDescriptor(descriptor int, events uint32) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// removeDescriptor must precede a close, because a registration lasts while any duplicate of the descriptor does.
func (p *poller) removeDescriptor(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // It fails only for a descriptor that was not added.
}

func (p *poller) wakeUp() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeupDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// waitForEvents may return none before the timeout. The result is valid until the next call.
func (p *poller) waitForEvents(timeout time.Duration, keepsProcessor bool) []unix.EpollEvent {
	if timeout > 0 && !keepsProcessor {
		count, _ := unix.EpollWait(p.descriptor, p.events[:], int(timeout.Milliseconds())) // Only a signal makes it fail.
		return p.events[:max(count, 0)]
	}
	// The runtime's signal for a preemption interrupts the call, so it delays no collection.
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)),
		maxEventCount, uintptr(timeout.Milliseconds()), 0, 0)
	if errno != 0 {
		return nil
	}
	return p.events[:count]
}
