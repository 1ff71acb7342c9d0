package eventloop

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxAttachPercent is the highest sum of utilizations at which a loop moves to the shared thread.
const maxAttachPercent = 65

// sharedThread is the goroutine of the first loop. It also runs the other loops while it can keep up with
// them, because waking an idle core with cold caches costs as much as answering a check does.
//
// It polls their epoll descriptors with its own, so a move changes no connection and takes one system call.
type sharedThread struct {
	first *loop
	// utilizationPercent is that of the last interval, plus that of the loops that were attached since.
	utilizationPercent atomic.Int64

	// The remaining fields belong to the goroutine. The key of attached is a loop's epoll descriptor.
	attached map[int32]*secondaryLoop
	load     loadMeter
}

// secondaryLoop is any loop but the first. Its goroutine runs it only while it is not attached to the shared thread.
type secondaryLoop struct {
	*loop
	shared   *sharedThread
	detached chan struct{}
	// utilizationPercent is that of its last interval on its own goroutine.
	utilizationPercent int64
}

func newSharedThread(first *loop) *sharedThread {
	return &sharedThread{first: first, attached: map[int32]*secondaryLoop{}, load: newLoadMeter(ReadClock())}
}

func newSecondaryLoop(l *loop, shared *sharedThread) *secondaryLoop {
	return &secondaryLoop{loop: l, shared: shared, detached: make(chan struct{}, 1)}
}

func (t *sharedThread) runIteration() {
	waitStart := ReadClock()
	events := t.first.pollSockets(sweepInterval)
	if percent, isIntervalOver := t.load.observeWait(waitStart, t.first.now); isIntervalOver {
		t.utilizationPercent.Store(percent)
	}
	isSweepDue := t.first.now >= t.first.nextSweepAt
	t.first.runTurns()
	if isSweepDue || t.first.isStopping {
		for _, l := range t.attached {
			t.runAttachedLoop(l)
		}
		return
	}
	for _, event := range events {
		if l := t.attached[event.Fd]; l != nil {
			t.runAttachedLoop(l)
		}
	}
}

// runAttachedLoop returns when l is idle or detached.
func (t *sharedThread) runAttachedLoop(l *secondaryLoop) {
	for !t.first.isStopping && !l.isStopping && !t.load.isOverloaded(ReadClock()) {
		l.pollSockets(0)
		l.runTurns()
		if l.scheduler.isIdle() && !l.isStopping {
			return
		}
	}
	t.first.poller.removeDescriptor(l.poller.descriptor)
	delete(t.attached, int32(l.poller.descriptor))
	l.detached <- struct{}{}
}

func (t *sharedThread) attachLoop(l *secondaryLoop) {
	if t.first.isStopping || t.first.poller.addDescriptor(l.poller.descriptor, unix.EPOLLIN) != nil {
		l.detached <- struct{}{}
		return
	}
	t.attached[int32(l.poller.descriptor)] = l
	// No event tells of the connections that are already queued.
	t.runAttachedLoop(l)
}

// runInterval attaches the loop if the shared thread has room, waits until it is detached, and runs it for one interval.
func (l *secondaryLoop) runInterval() {
	if shared := l.shared; shared.utilizationPercent.Load()+l.utilizationPercent <= maxAttachPercent {
		shared.utilizationPercent.Add(l.utilizationPercent)
		shared.first.postTask(task{run: func() { shared.attachLoop(l) }})
		<-l.detached
	}
	load := newLoadMeter(ReadClock())
	for isIntervalOver := false; !isIntervalOver && !l.isStopping; l.runTurns() {
		waitStart := ReadClock()
		l.pollSockets(loadInterval)
		l.utilizationPercent, isIntervalOver = load.observeWait(waitStart, l.now)
	}
}
