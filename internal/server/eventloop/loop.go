package eventloop

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// turnDuration is how long a caller is served before the others are.
	turnDuration = 100 * time.Microsecond
	// sweepInterval is the precision of the connections' timeouts.
	sweepInterval = time.Second
)

var processStart = time.Now()

// ReadClock returns the monotonic time in which this package measures.
func ReadClock() time.Duration { return time.Since(processStart) }

// task runs on a loop: in a turn of connection, or at once if that is nil.
type task struct {
	connection *Connection
	run        func()
}

// loop is one thread's connections.
type loop struct {
	poller        *poller
	assignedCount atomic.Int32
	// busyTimeout is how long after the last event of a socket the loop keeps its processor while it waits.
	busyTimeout time.Duration

	// mutex guards inbox and isStopped.
	mutex     sync.Mutex
	inbox     []task
	isStopped bool
	// hasTasks is true while inbox is not empty, and needsWakeup from just before a poll that can block until its end.
	hasTasks, needsWakeup atomic.Bool
	// thread is held by the loop's goroutine, and after its end by a late task.
	thread sync.Mutex

	// The remaining fields belong to the loop's goroutine.
	isStopping  bool
	connections map[int32]*Connection
	// watchers has the event handlers of WatchDescriptor.
	watchers  map[int32]func(events uint32)
	scheduler scheduler
	// now is the time of the last poll or step.
	now         time.Duration
	lastEventAt time.Duration
	spareInbox  []task
	// borrower is nil before ShareFirstThread. The loop keeps its own thread until lendableAt.
	borrower   *Group
	lendableAt time.Duration
	// output is that of the present turn.
	output []byte
}

func newLoop(busyTimeout time.Duration) (*loop, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	return &loop{
		poller: p, busyTimeout: busyTimeout, connections: map[int32]*Connection{}, watchers: map[int32]func(uint32){}, scheduler: newScheduler(),
	}, nil
}

func (l *loop) runUntilStopped() {
	l.thread.Lock()
	defer l.thread.Unlock()
	for nextSweep := ReadClock(); !l.isStopping; {
		switch {
		case !l.prepareToSleep():
			l.pollSockets(0)
		case l.borrower != nil && l.now >= l.lendableAt:
			l.lendToFirstThread()
		default:
			l.pollSockets(sweepInterval)
		}
		if l.now >= nextSweep {
			l.sweepConnections()
			nextSweep = l.now + sweepInterval
		}
		l.runTurns()
	}
	l.endWatchers()
	l.mutex.Lock()
	l.isStopped = true
	l.poller.closeDescriptors()
	l.mutex.Unlock()
	l.runInbox()
}

// runTurns serves the ready callers until the next poll is due.
func (l *loop) runTurns() {
	// Callers that have become ready precede those that have used up a turn.
	l.scheduler.resumePreemptedCallers()
	for nextPoll := l.now + turnDuration; l.now < nextPoll && l.scheduler.hasReadyCaller(); {
		l.runTurn()
	}
}

// prepareToSleep reports whether the loop has no work. If so, the next task causes an event.
func (l *loop) prepareToSleep() bool {
	if !l.scheduler.isIdle() {
		return false
	}
	// postTask sets hasTasks before it reads needsWakeup, so one of the two threads sees the other's flag.
	l.needsWakeup.Store(true)
	return !l.hasTasks.Load()
}

func (l *loop) pollSockets(timeout time.Duration) {
	events := l.poller.waitForEvents(timeout, l.now-l.lastEventAt < l.busyTimeout)
	l.now = ReadClock()
	l.needsWakeup.Store(false)
	for _, event := range events {
		if c := l.connections[event.Fd]; c != nil {
			l.lastEventAt = l.now
			c.handleEvents(event.Events)
		} else if handleEvents := l.watchers[event.Fd]; handleEvents != nil {
			handleEvents(event.Events)
		}
	}
	if l.hasTasks.Load() {
		l.runInbox()
	}
}

// runTurn serves the connections of the next caller.
func (l *loop) runTurn() {
	caller := l.scheduler.startTurn()
	deadline := l.now + l.scheduler.getTurnDuration(caller, l.now) - caller.debt
	for l.now < deadline && caller.hasReadyConnection() {
		c, stepDeadline := caller.takePromotedConnection(l.now), l.now+longTurnDuration
		if c == nil {
			c, stepDeadline = caller.takeConnection(l.now), deadline
		} else {
			c.isInputTurn = c.HasBacklog() && l.now-c.fullTurnAt < starvationDelay
		}
		if !c.isInputTurn {
			c.fullTurnAt = l.now
		}
		c.runSteps(stepDeadline)
		c.isInputTurn = false
		if c.preemptionCount++; !c.hasStep() {
			c.preemptionCount = 0
		}
		c.scheduleIfReady()
	}
	l.scheduler.endTurn(caller, l.now, deadline)
}

// postTask may be called from any goroutine.
func (l *loop) postTask(t task) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		// Every connection has ended, so the task only releases what it holds.
		go func() {
			l.thread.Lock()
			defer l.thread.Unlock()
			t.run()
		}()
		return
	}
	l.inbox = append(l.inbox, t)
	if l.hasTasks.Store(true); l.needsWakeup.Swap(false) {
		l.poller.wakeUp()
	}
}

func (l *loop) runInbox() {
	l.mutex.Lock()
	tasks := l.inbox
	l.inbox = l.spareInbox
	l.hasTasks.Store(false)
	l.mutex.Unlock()
	for _, t := range tasks {
		switch c := t.connection; {
		case c == nil:
			t.run()
		case c.state == stateEnded:
			c.runAfterEnd(t.run)
		default:
			c.tasks = append(c.tasks, t.run)
			c.scheduleIfReady()
		}
	}
	clear(tasks)
	l.spareInbox = tasks[:0]
}

// sweepConnections ends the connections that have timed out, and advances those that have starved.
func (l *loop) sweepConnections() {
	for _, c := range l.connections {
		if c.isQueued {
			continue
		}
		if l.now > c.deadline {
			c.Close()
		}
	}
	l.scheduler.advanceStarvedConnections(l.now)
}

func (l *loop) wakeConnections() {
	for _, c := range l.connections {
		c.needsInput = false
		c.scheduleIfReady()
	}
}

// registerConnection continues c, whose socket is detached from the runtime.
func (l *loop) registerConnection(c *Connection) {
	socket := c.endpoint.Socket
	if l.poller.addSocket(socket) != nil {
		c.Close()
		return
	}
	l.connections[int32(socket.descriptor)] = c
	c.state, c.queue = stateOnLoop, l.scheduler.addConnection(c.caller)
	c.needsInput, c.isPaused = false, false
	// TLS may hold input of which no event tells.
	c.handleEvents(inputEvent)
}

func (l *loop) unregisterConnection(c *Connection) {
	descriptor := c.endpoint.Socket.descriptor
	l.poller.removeDescriptor(descriptor)
	delete(l.connections, int32(descriptor))
	l.scheduler.removeConnection(c.queue)
	c.state = stateOffLoop
}
