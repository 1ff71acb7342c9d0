package client

import (
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

const (
	maxMessageCheckCount = 1024
	maxMessageSize       = 128 << 10
	// maxInlineMessageCount is the most unanswered messages at which the submitting
	// goroutine sends by itself. They fit in a socket's initial send buffer and in
	// grpc-go's write quota, so a paused replica cannot block it.
	maxInlineMessageCount = 4
	maxInlineSize         = 8 << 10
	// A message costs a replica as much as dozens of checks. While maxInFlightMessageCount
	// messages await their first result, the next one therefore collects checks until
	// a result arrives, it is full, or both coalescingDelay and the replica's backlog have passed.
	maxInFlightMessageCount = 2
	coalescingDelay         = 2 * time.Millisecond
)

var (
	errQueueFull = newError(ReasonOverloaded, "too many checks are waiting for one replica")
	messagePool  = sync.Pool{New: func() any { return new(message) }}
)

// message is one CheckStreamRequest, from its first check to its last result.
type message struct {
	firstID uint64
	// checks[i] has the ID firstID+i, and is zero once it is answered.
	checks          []pendingCheck
	unansweredCount int
	// leaseCheckCount counts the checks that need no quorum round.
	leaseCheckCount int
	payload         []byte
	// sentAt is 0 until the message is sent.
	queuedAt, sentAt time.Duration
	// inspectAt is when the watchdog next reads the checks.
	inspectAt time.Duration
}

func (m *message) isFull() bool {
	return len(m.checks) >= maxMessageCheckCount || len(m.payload) >= maxMessageSize
}

// isFinished starts with the newest check, which is the least likely to be finished.
func (m *message) isFinished() bool {
	for i := len(m.checks) - 1; i >= 0; i-- {
		if !m.checks[i].isFinished() {
			return false
		}
	}
	return true
}

// checkStream is one stream to a replica. It accepts checks from its creation, sends
// them once its transport is open, and fails those that remain when that ends.
type checkStream struct {
	replica *replica
	ctx     context.Context
	cancel  context.CancelFunc

	mutex sync.Mutex
	// transport is nil until the stream is open.
	transport streamTransport
	// failure is set once the stream is closed.
	failure *Error
	// messages have unanswered checks and ascend by firstID. The last unsentCount are not sent yet.
	messages    []*message
	unsentCount int
	// pendingCount and pendingSize sum unansweredCount and the payload sizes over messages.
	pendingCount, pendingSize int
	nextID                    uint64
	throttle                  throttle
	// isSending is true while a goroutine has the exclusive right to call sendMessage and to use sendBuffer.
	isSending  bool
	sendBuffer []byte
	// highestAnsweredID shows which messages the replica has processed, because it reads them in order.
	highestAnsweredID uint64
	// flushTimer is not nil while a message is held back. It sets isFlushDue.
	flushTimer *time.Timer
	isFlushDue bool
	// request is scratch space for encoding.
	request pb.CheckRequest
	header  pb.CheckStreamRequest

	// At most one heartbeat is unanswered. heartbeatQueuedAt is 0 if none is, and
	// heartbeatSentAt is 0 until it is sent.
	heartbeatQueuedAt, heartbeatSentAt time.Duration
	answeredHeartbeatCount             int
	lastSentAt, lastResultAt           time.Duration
	watchdog                           *time.Timer
	watchdogDeadline                   time.Duration
	// isolatedLatency is that of the latest result if no other arrived while its check waited, and otherwise 0.
	isolatedLatency time.Duration
	// refusedHeartbeatCount counts the latest consecutive answers that were refusals.
	refusedHeartbeatCount int
	// probedAt is when the latest answered heartbeat was sent.
	probedAt time.Duration
	// needsCallerClock is true once the replica has said that it may freeze.
	needsCallerClock bool
	callerClock      callerClock
}

func newCheckStream(r *replica) *checkStream {
	now := readClock()
	s := &checkStream{replica: r, nextID: 1, heartbeatQueuedAt: now, lastSentAt: now}
	s.ctx, s.cancel = context.WithCancel(r.lifetime)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watchdogDeadline = now + s.getOverdueDelay()
	s.watchdog = time.AfterFunc(s.watchdogDeadline-now, s.runWatchdog)
	return s
}

// submitCheck queues a check without blocking, or returns why it cannot. With isDeferred, the caller must call flushChecks.
func (s *checkStream) submitCheck(check *pendingCheck, now time.Duration, isDeferred bool) *Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	if s.pendingCount >= s.throttle.getLimit(now) {
		return errQueueFull
	}
	m := s.getOpenMessage(now)
	// The watchdog postpones a message whose checks are all hedged, also if it is unsent and takes this one.
	m.inspectAt = min(m.inspectAt, check.deadline, now+s.getOverdueDelay())
	s.advanceWatchdog(now, m.inspectAt)
	m.checks = append(m.checks, *check)
	m.unansweredCount++
	if !check.query.Quorum {
		m.leaseCheckCount++
	}
	check.query.fillRequest(&s.request)
	previousSize := len(m.payload)
	encodedContext := check.query.Context.GetEncoding()
	if check.omitsContext {
		encodedContext = nil
	}
	m.payload = appendCheck(m.payload, &s.request, encodedContext)
	s.pendingSize += len(m.payload) - previousSize
	s.pendingCount++
	s.nextID++
	if !isDeferred {
		s.startSending(s.canSendInline())
	}
	return nil
}

// flushChecks starts sending the queued checks, without blocking.
func (s *checkStream) flushChecks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startSending(s.canSendInline())
}

func (s *checkStream) canSendInline() bool {
	return len(s.messages) <= maxInlineMessageCount && s.pendingSize <= maxInlineSize
}

// getOpenMessage returns the unsent message that takes the next check.
func (s *checkStream) getOpenMessage(now time.Duration) *message {
	if s.unsentCount > 0 {
		last := s.messages[len(s.messages)-1]
		if !last.isFull() && !last.isFinished() {
			return last
		}
	}
	m := messagePool.Get().(*message)
	*m = message{firstID: s.nextID, checks: m.checks[:0], payload: m.payload[:0], queuedAt: now, inspectAt: math.MaxInt64}
	s.messages = append(s.messages, m)
	s.unsentCount++
	return m
}

// runStream opens the stream and delivers its results until it ends.
func (s *checkStream) runStream() {
	transport, err := s.replica.openTransport(s.ctx)
	if err == nil {
		s.mutex.Lock()
		s.transport = transport
		s.startSending(true)
		s.mutex.Unlock()
		err = s.receiveAll()
	}
	if errors.Is(err, io.EOF) {
		err = newError(ReasonUnreachable, "the replica ended the stream")
	}
	s.closeStream(s.replica.convertError(err))
}

// closeStream moves the unanswered checks to other replicas.
func (s *checkStream) closeStream(failure *Error) {
	s.cancel()
	s.mutex.Lock()
	s.failure = failure
	s.watchdog.Stop()
	if s.isCurrent() {
		s.replica.stalledSince.Store(0)
	}
	messages := s.messages
	s.messages, s.unsentCount = nil, 0
	s.mutex.Unlock()

	s.setRefusal(failure)
	for _, m := range messages {
		for i := range m.checks {
			if m.checks[i].callback != nil {
				m.checks[i].failAttempt(s.replica, failure)
			}
		}
	}
}
