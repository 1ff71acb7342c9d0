package direct

import (
	"net"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/check"
	"polaris.example/grantd/internal/server/eventloop"
	"polaris.example/grantd/internal/server/rpc"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/directstream"
	"polaris.example/grantd/internal/wire/frame"
)

const (
	// maxUnchargedFrameBytes is the largest frame that is buffered without a charge. TLS buffers as much.
	maxUnchargedFrameBytes = 16 << 10
	// maxLoopFrameBytes is the largest frame that a loop buffers and verifies. It covers the SDK's largest message.
	maxLoopFrameBytes = 192 << 10
)

// checkConnection is the eventloop.Handler of a direct stream of checks, after its authorization.
type checkConnection struct {
	*eventloop.Connection
	checks      *check.Pipeline
	credentials authn.Credentials
	stream      *check.Stream
	// session is charged for the frame in progress if isCharged.
	session   admission.Request
	isCharged bool
	// The rest of the message in progress is largeMessage, or else the next remainingBytes of the input.
	largeMessage   []byte
	remainingBytes int
	// failure ends the stream once its pending checks are answered.
	failure    *apierror.Error
	hasTimeout bool
}

func (c *checkConnection) HandleInput(input []byte) (consumedCount int) {
	if !c.hasTimeout {
		c.hasTimeout = true
		c.SetTimeout(idleTimeout)
	}
	if !c.stream.HasMessage() && c.failure == nil {
		consumedCount, c.failure = c.startMessage(input)
	}
	switch {
	case c.failure != nil:
		c.endStream()
	case c.largeMessage != nil:
		c.largeMessage = c.answerSlice(c.largeMessage)
		c.RepeatStep()
	case c.stream.HasMessage():
		rest := c.answerSlice(input[consumedCount:][:c.remainingBytes])
		consumedCount += c.remainingBytes - len(rest)
		c.remainingBytes = len(rest)
	}
	return consumedCount
}

// startMessage consumes the start of the first frame of input, if that is complete.
func (c *checkConnection) startMessage(input []byte) (consumedCount int, failure *apierror.Error) {
	if len(input) < frame.HeaderSize {
		return 0, c.checks.GetShutdownError()
	}
	header := frame.ParseHeader(input)
	var caller *wire.Caller
	// Verifying a token on an anonymous connection asks the Validator, which in a check process waits for the replica.
	if !c.credentials.HasToken() || !c.credentials.Connection.IsAnonymous() {
		caller = c.credentials.FindVerifiedCaller()
	}
	if caller == nil || !c.admitFrame(header.Size) {
		c.LeaveLoop(c.receiveMessage)
		return 0, nil
	}
	frameEnd := frame.HeaderSize + header.Size
	if len(input) < frameEnd {
		return 0, nil
	}
	payload := input[frame.HeaderSize:frameEnd]
	if err := header.VerifyPayload(payload); err != nil {
		return 0, convertReceiveError(err)
	}
	message, err := directstream.ParsePayload(payload)
	if err != nil {
		return 0, convertReceiveError(err)
	}
	c.SetTimeout(idleTimeout)
	c.remainingBytes = len(message)
	return frameEnd - len(message), c.stream.StartMessage(caller, message, c.GetReadyTime())
}

// admitFrame reports whether the loop may buffer a frame of byteCount bytes.
func (c *checkConnection) admitFrame(byteCount int) bool {
	if byteCount <= maxUnchargedFrameBytes || c.isCharged {
		return true
	}
	c.isCharged = byteCount <= maxLoopFrameBytes && c.session.AddMemory(byteCount) == nil
	return c.isCharged
}

// receiveMessage starts the next message outside the loop, where its caller can be verified and it can wait for memory.
func (c *checkConnection) receiveMessage(connection net.Conn) eventloop.Outcome {
	ctx, t := c.GetContext(), newTransport(connection, c.credentials.Connection, idleTimeout)
	defer t.timeout.Stop()
	c.session.ReleaseMemory()
	c.isCharged, c.hasTimeout = true, false
	t.stream.AdmitSize = func(size int) error {
		if err := c.session.ReserveMemory(ctx, size, true); err != nil {
			return err
		}
		return nil
	}
	if c.largeMessage, c.failure = t.receiveMessage(rpc.MaxBatchRequestBytes); c.failure != nil {
		return eventloop.ReturnToLoop
	}
	caller, err := c.credentials.IdentifyCaller(ctx)
	if err == nil {
		err = c.stream.StartMessage(caller, c.largeMessage, eventloop.ReadClock())
	}
	c.failure = err
	return eventloop.ReturnToLoop
}

func (c *checkConnection) answerSlice(rest []byte) []byte {
	rest = c.stream.AnswerSlice(rest)
	if c.isCharged && !c.stream.HasMessage() {
		c.isCharged = false
		c.session.ReleaseMemory()
	}
	return rest
}

func (c *checkConnection) endStream() {
	if c.stream.HasPendingChecks() {
		c.PauseInput()
		return
	}
	c.LeaveLoop(func(connection net.Conn) eventloop.Outcome {
		sendFailure(c.checks, connection, c.credentials.Connection, c.failure)
		return eventloop.CloseConnection
	})
}

func (c *checkConnection) SendMessage(message []byte) {
	c.AppendOutput(func(output []byte) []byte { return directstream.AppendMessage(output, message) })
}

func (c *checkConnection) HandleEnd() { c.session.Finish() }
