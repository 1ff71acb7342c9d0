package client

import (
	"context"
	"errors"
	"io"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/apierror"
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
	// a result arrives, it is full, or maxCoalescingDelay has passed.
	maxInFlightMessageCount = 2
	maxCoalescingDelay      = 2 * time.Millisecond
)

var (
	errQueueFull = apierror.New(apierror.Overloaded, "too many checks are waiting for one replica")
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
	queuedAt        time.Duration
	// inspectAt is when the watchdog next reads the checks.
	inspectAt time.Duration
}

func (m *message) isFull() bool {
	return len(m.checks) >= maxMessageCheckCount || len(m.payload) >= maxMessageSize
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
	// watchdogDeadline is 0 while the watchdog runs, which then sets the next one itself.
	watchdogDeadline time.Duration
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

// submit queues a check without blocking, or returns why it cannot.
func (s *checkStream) submit(check *pendingCheck, now time.Duration) *Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	if s.pendingCount >= s.throttle.getLimit(now) {
		return errQueueFull
	}
	m := s.getOpenMessage(now)
	m.inspectAt = min(m.inspectAt, check.deadline)
	s.advanceWatchdog(now, m.inspectAt)
	m.checks = append(m.checks, *check)
	m.unansweredCount++
	if !check.query.Quorum {
		m.leaseCheckCount++
	}
	check.query.fillRequest(&s.request)
	previousSize := len(m.payload)
	m.payload = appendCheck(m.payload, &s.request)
	s.pendingSize += len(m.payload) - previousSize
	s.pendingCount++
	s.nextID++
	s.startSending(len(s.messages) <= maxInlineMessageCount && s.pendingSize <= maxInlineSize)
	return nil
}

// getOpenMessage returns the unsent message that takes the next check.
func (s *checkStream) getOpenMessage(now time.Duration) *message {
	if s.unsentCount > 0 {
		last := s.messages[len(s.messages)-1]
		if !last.isFull() {
			return last
		}
	}
	m := messagePool.Get().(*message)
	*m = message{firstID: s.nextID, checks: m.checks[:0], payload: m.payload[:0], queuedAt: now, inspectAt: now + s.getOverdueDelay()}
	s.messages = append(s.messages, m)
	s.unsentCount++
	return m
}

// startSending makes sure that what is queued gets sent. With isInline, the calling
// goroutine sends the first message and saves a goroutine wake-up. The mutex is
// held on entry and on return, but not throughout.
func (s *checkStream) startSending(isInline bool) {
	if s.isSending || !s.prepareSend() {
		return
	}
	s.isSending = true
	if isInline {
		s.sendNext()
	}
	if s.isSending = s.prepareSend(); s.isSending {
		go s.sendAll()
	}
}

func (s *checkStream) hasUnsentHeartbeat() bool {
	return s.heartbeatQueuedAt != 0 && s.heartbeatSentAt == 0
}

// prepareSend reports whether sendNext may be called. If it holds a message back, it starts flushTimer.
func (s *checkStream) prepareSend() bool {
	if s.transport == nil || s.failure != nil {
		return false
	}
	if s.hasUnsentHeartbeat() || s.unsentCount == 0 {
		return s.hasUnsentHeartbeat()
	}
	next := len(s.messages) - s.unsentCount
	oldest := next - maxInFlightMessageCount
	if oldest < 0 || s.messages[oldest].firstID <= s.highestAnsweredID || s.messages[next].isFull() || s.isFlushDue {
		return true
	}
	if s.flushTimer == nil {
		s.flushTimer = time.AfterFunc(maxCoalescingDelay, s.flushHeldMessage)
	}
	return false
}

func (s *checkStream) flushHeldMessage() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFlushDue = true
	s.startSending(false)
}

func (s *checkStream) sendAll() {
	for {
		// Goroutines that are runnable now get their checks into this message.
		runtime.Gosched()
		s.mutex.Lock()
		if !s.prepareSend() {
			s.isSending = false
			s.mutex.Unlock()
			return
		}
		s.sendNext()
		s.mutex.Unlock()
	}
}

// sendNext sends the heartbeat or the oldest unsent message, and releases the mutex meanwhile.
func (s *checkStream) sendNext() {
	// The clock is read under the mutex, hence after every check in the message began.
	now := readClock()
	s.lastSentAt = now
	s.header.FirstId, s.header.CallerNanos = 0, int64(now)
	s.sendBuffer = s.sendBuffer[:0]
	checkCount := 0
	if s.hasUnsentHeartbeat() {
		s.heartbeatSentAt = now
	} else {
		m := s.messages[len(s.messages)-s.unsentCount]
		s.unsentCount--
		if s.flushTimer != nil {
			s.flushTimer.Stop()
		}
		s.flushTimer, s.isFlushDue = nil, false
		checkCount, s.header.FirstId = len(m.checks), m.firstID
		s.sendBuffer = append(s.sendBuffer, m.payload...)
	}
	s.sendBuffer = appendMessage(s.sendBuffer, &s.header)
	s.mutex.Unlock()
	s.transport.sendMessage(s.sendBuffer)
	s.replica.client.hedgeBudget.countRequests(now, checkCount)
	s.mutex.Lock()
}

// run opens the stream and delivers its results until it ends.
func (s *checkStream) run() {
	transport, err := s.replica.openTransport(s.ctx)
	if err == nil {
		s.mutex.Lock()
		s.transport = transport
		s.startSending(true)
		s.mutex.Unlock()
		err = s.receiveAll()
	}
	if errors.Is(err, io.EOF) {
		err = apierror.New(apierror.Unreachable, "the replica ended the stream")
	}
	s.close(s.replica.convertError(err))
}

// answeredCheck is a check that has left its stream, with its result.
type answeredCheck struct {
	pendingCheck
	result   *pb.CheckStreamResult
	queuedAt time.Duration
}

func (s *checkStream) receiveAll() error {
	var response streamResponse
	var answered []answeredCheck
	for {
		if err := s.transport.receiveResponse(&response); err != nil {
			return err
		}
		if response.isHeartbeatAnswer() {
			s.receiveHeartbeat(&response)
			continue
		}
		answered = s.removeAnswered(&response, answered[:0])
		for i := range answered {
			s.deliver(&answered[i], &response.header)
		}
		clear(answered)
	}
}

// removeAnswered moves the checks that response answers from the stream to answered.
func (s *checkStream) removeAnswered(response *streamResponse, answered []answeredCheck) []answeredCheck {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := readClock()
	for i := range response.results {
		result := &response.results[i]
		sent := s.messages[:len(s.messages)-s.unsentCount]
		index := sort.Search(len(sent), func(j int) bool { return sent[j].firstID > result.Id }) - 1
		if index < 0 {
			continue
		}
		m := sent[index]
		offset := result.Id - m.firstID
		if offset >= uint64(len(m.checks)) || m.checks[offset].callback == nil {
			continue
		}
		if result.GetError().GetReason() == apierror.Overloaded {
			s.throttle.observeOverload(now, m.queuedAt, s.pendingCount)
		}
		answered = append(answered, answeredCheck{pendingCheck: m.checks[offset], result: result, queuedAt: m.queuedAt})
		m.checks[offset] = pendingCheck{}
		s.highestAnsweredID = max(s.highestAnsweredID, result.Id)
		s.pendingCount--
		if m.unansweredCount--; m.unansweredCount == 0 {
			s.pendingSize -= len(m.payload)
			s.messages = slices.Delete(s.messages, index, index+1)
			messagePool.Put(m)
		}
	}
	if len(answered) > 0 && !answered[0].query.Quorum {
		s.replica.observeLatency(now - answered[0].queuedAt)
	}
	if len(answered) > 0 {
		s.throttle.observeResults(now, now-answered[0].queuedAt, time.Duration(s.replica.roundTrip.Load()), len(answered), response.header.Saturated)
	}
	s.lastResultAt = now
	s.replica.stalledSince.Store(0)
	s.postponeWatchdog(now)
	s.startSending(false)
	return answered
}

func (s *checkStream) deliver(answered *answeredCheck, header *pb.CheckStreamResponse) {
	client := s.replica.client
	if err := apierror.FromProto(answered.result.Error); err != nil {
		if err.IsRetryable() && !s.replica.isRefusing() {
			// The heartbeat's answer lifts the refusal if only this check was affected.
			s.setRefusal(err)
			s.probe()
		}
		client.failAttempt(&answered.pendingCheck, s.replica, err)
		return
	}
	decision := newStreamDecision(answered.result, header)
	// The clock is read for each check, because the callbacks before it take time.
	if decision.Allowed {
		if now := readClock(); decision.mayHaveExpired(now - answered.queuedAt) {
			client.repeatAttempt(&answered.pendingCheck, now)
			return
		}
	}
	answered.finish(decision, nil)
}

// close moves the unanswered checks to other replicas.
func (s *checkStream) close(failure *Error) {
	s.cancel()
	s.mutex.Lock()
	s.failure = failure
	s.watchdog.Stop()
	s.replica.stalledSince.Store(0)
	messages := s.messages
	s.messages, s.unsentCount = nil, 0
	s.mutex.Unlock()

	s.setRefusal(failure)
	for _, m := range messages {
		for i := range m.checks {
			if m.checks[i].callback != nil {
				s.replica.client.failAttempt(&m.checks[i], s.replica, failure)
			}
		}
	}
}
