package eventloop

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"polaris.example/grantd/internal/base/panics"
)

// Handler is the protocol of one connection. Its methods run on the loop, and must not block.
type Handler interface {
	// HandleInput does a step of well under a turn on the unconsumed input, and returns how much of that it has
	// consumed. After 0 it is called again once there is more input, a posted function has run, or a shutdown begins.
	// The input may be empty, and is valid only during the call.
	HandleInput(input []byte) (consumedCount int)
	// HandleEnd is the last call. Posted functions can still run after it.
	HandleEnd()
}

type connectionState uint8

const (
	stateOffLoop connectionState = iota
	stateOnLoop
	stateEnded
)

// Connection is what a Handler uses. Unless stated otherwise, its methods may be called only on the loop.
type Connection struct {
	endpoint Endpoint
	group    *Group
	loop     *loop
	handler  Handler
	caller   string
	// The end of ctx closes the endpoint, unless keepOpen was called.
	ctx      context.Context
	cancel   context.CancelFunc
	keepOpen func() bool

	state         connectionState
	deadline      time.Duration
	queue         *callerQueue
	rank          int64
	isQueued      bool
	position      queuePosition
	isMultiplexed bool
	// preemptionCount is how many consecutive turns have left work.
	preemptionCount int

	input inputBuffer
	tasks []func()
	// deferredStep may be nil. It does not run in a turn with isInputTurn.
	deferredStep func()
	isInputTurn  bool
	// fullTurnAt is the start of the last other turn. inputReadyAt is when input last followed only handled input.
	fullTurnAt, inputReadyAt time.Duration
	// needsInput is true if the handler can do nothing with input, and isPaused if it needs a task.
	needsInput, isPaused        bool
	mayHaveInput, hasInputEnded bool
	// isClosing and offLoopWork take effect at the end of the turn.
	isClosing   bool
	offLoopWork func(*ResumedStream)
	isInTurn    bool
}

// GetContext may be called from any goroutine. The context ends with the connection.
func (c *Connection) GetContext() context.Context { return c.ctx }

// Post may be called from any goroutine. It makes run a step of the connection. After its end, run has no output.
func (c *Connection) Post(run func()) { c.loop.postTask(task{c, run}) }

// GetReadyTime returns when the connection began to wait for the present turn with its input, by ReadClock.
func (c *Connection) GetReadyTime() time.Duration { return max(c.position.queuedAt, c.inputReadyAt) }

// SetTimeout closes the connection after timeout, unless it is called again before.
func (c *Connection) SetTimeout(timeout time.Duration) { c.deadline = c.loop.now + timeout }

// SetRank orders the connections of a caller that has a lasting backlog. The lowest goes first, and the default is 0.
//
// It suits a protocol whose clients queue their requests, because a refusal would cost as much as an answer.
// As many connections as the loop can serve then stay current, whereas in arrival order every answer would be late.
func (c *Connection) SetRank(rank int64) { c.rank = rank }

// SetMultiplexed declares that the client sends requests without waiting for the earlier answers. Under a lasting
// backlog they are then read several at a time. The lowest ranks would otherwise take two system calls for each.
func (c *Connection) SetMultiplexed() { c.isMultiplexed = true }

// HasBacklog reports whether the connection's last turns have all left work.
func (c *Connection) HasBacklog() bool { return c.preemptionCount >= maxPreemptionCount }

// SetDeferredStep makes step run repeatedly while all input is handled, until it is called with nil. With
// HasBacklog, a multiplexed connection must defer its requests, because its input is promoted regardless of its rank.
func (c *Connection) SetDeferredStep(step func()) { c.deferredStep = step }

// AppendOutput sends what appendTo appends, at the end of the turn. No further turn follows until the socket has taken it.
func (c *Connection) AppendOutput(appendTo func(output []byte) []byte) {
	if c.isInTurn {
		c.loop.output = appendTo(c.loop.output)
	}
}

// RepeatStep makes another call of HandleInput follow the present one, even if that consumes nothing.
func (c *Connection) RepeatStep() { c.needsInput = false }

// PauseInput stops reading and HandleInput until a posted function has run.
func (c *Connection) PauseInput() { c.isPaused = true }

// Close ends the connection. It sends as much of the output as the socket takes.
func (c *Connection) Close() {
	if c.isInTurn {
		c.isClosing = true
		return
	}
	if c.state == stateOnLoop {
		c.loop.unregisterConnection(c)
	}
	c.endpoint.Socket.closeDescriptor()
	c.finishHandler()
}

func (c *Connection) finishHandler() {
	c.state, c.input = stateEnded, inputBuffer{}
	c.cancel()
	c.runAfterEnd(c.handler.HandleEnd)
	for _, run := range c.tasks {
		c.runAfterEnd(run)
	}
	c.tasks = nil
	c.loop.assignedCount.Add(-1)
	c.group.connections.Done()
}

func (c *Connection) runAfterEnd(run func()) {
	defer panics.ContainPanic(c.group.logger, nil)
	run()
}

func (c *Connection) handleEvents(events uint32) {
	socket := c.endpoint.Socket
	if events&closeEvents != 0 || len(socket.unsent) > 0 && socket.sendUnsent() != nil {
		c.Close()
		return
	}
	if events&(inputEvent|inputEndEvent) != 0 {
		if !c.hasUnhandledInput() {
			c.inputReadyAt = c.loop.now
		}
		c.mayHaveInput, socket.mayHaveInput = true, true
		socket.hasPeerFinished = socket.hasPeerFinished || events&inputEndEvent != 0
	}
	if c.isQueued {
		c.queue.updatePromotion(c)
	}
	c.scheduleIfReady()
}

func (c *Connection) hasUnhandledInput() bool {
	return !c.needsInput || c.mayHaveInput && !c.hasInputEnded
}

func (c *Connection) hasStep() bool {
	if c.state != stateOnLoop || c.isClosing || c.offLoopWork != nil || len(c.endpoint.Socket.unsent) > 0 {
		return false
	}
	// The end of the input closes the connection only once the socket has taken all output.
	canClose := c.hasInputEnded && len(c.loop.output) == 0
	if c.deferredStep != nil {
		return len(c.tasks) > 0 || c.hasUnhandledInput() || !c.isInputTurn
	}
	return len(c.tasks) > 0 || !c.isPaused && (c.hasUnhandledInput() || canClose)
}

func (c *Connection) scheduleIfReady() {
	if !c.isQueued && c.hasStep() {
		c.loop.scheduler.enqueueConnection(c, c.loop.now)
	}
}

// runSteps runs until deadline or until there is nothing to do, and then writes the output with one call.
func (c *Connection) runSteps(deadline time.Duration) {
	if !c.hasStep() {
		return
	}
	l := c.loop
	c.isInTurn = true
	for l.now < deadline && c.hasStep() {
		c.runStep()
		l.now = ReadClock()
	}
	c.isInTurn = false
	c.input.releaseUnusedMemory()
	if len(l.output) > 0 {
		_, err := c.endpoint.Stream.Write(l.output)
		c.isClosing = c.isClosing || err != nil
		l.output, l.now = l.output[:0], ReadClock()
	}
	if c.isClosing {
		c.Close()
	} else if c.offLoopWork != nil {
		l.unregisterConnection(c)
		go c.runOffLoop(c.offLoopWork)
		c.offLoopWork = nil
	}
}

// abortTurn discards the output, which may end within a message.
func (c *Connection) abortTurn() { c.isClosing, c.loop.output = true, c.loop.output[:0] }

func (c *Connection) runStep() {
	defer panics.ContainPanic(c.group.logger, c.abortTurn)
	switch {
	case len(c.tasks) > 0:
		run := c.takeTask()
		c.needsInput, c.isPaused = false, false
		run()
	case !c.needsInput:
		c.needsInput = true
		if consumedCount := c.handler.HandleInput(c.input.data); consumedCount > 0 {
			c.input.data, c.needsInput = c.input.data[consumedCount:], false
		}
	case c.deferredStep != nil && !c.hasUnhandledInput():
		c.needsInput = false
		c.deferredStep()
	case c.hasInputEnded:
		c.isClosing = true
	default:
		c.readInput()
	}
}

// takeTask removes the oldest task. It moves only a short queue, which then keeps its memory.
func (c *Connection) takeTask() func() {
	const maxMovedTaskCount = 1024
	run := c.tasks[0]
	switch {
	case len(c.tasks) <= maxMovedTaskCount:
		c.tasks = slices.Delete(c.tasks, 0, 1)
	case len(c.tasks) == maxMovedTaskCount+1:
		c.tasks = slices.Clone(c.tasks[1:])
	default:
		c.tasks[0], c.tasks = nil, c.tasks[1:]
	}
	return run
}

func (c *Connection) readInput() {
	byteCount, err := c.endpoint.Stream.Read(c.input.getFreeSpace())
	c.input.data, c.needsInput = c.input.data[:len(c.input.data)+byteCount], byteCount == 0
	switch {
	case err == nil:
	case errors.Is(err, errWouldBlock):
		c.mayHaveInput = false
	case errors.Is(err, io.EOF):
		// A client that has closed only its own direction still gets its answers.
		c.hasInputEnded = true
	default:
		c.isClosing = true
	}
}
