package client

import (
	"runtime"
	"time"
)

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
	if s.unsentCount > 0 && s.messages[len(s.messages)-s.unsentCount].isFinished() {
		s.discardMessages(readClock())
	}
	if s.hasUnsentHeartbeat() || s.unsentCount == 0 {
		return s.hasUnsentHeartbeat()
	}
	next := len(s.messages) - s.unsentCount
	oldest := next - maxInFlightMessageCount
	if oldest < 0 || s.hasBeenRead(s.messages[oldest]) || s.messages[next].isFull() || s.isFlushDue {
		return true
	}
	if s.flushTimer == nil {
		s.flushTimer = time.AfterFunc(s.getFlushDelay(), s.flushHeldMessage)
	}
	return false
}

// getFlushDelay also counts the age of an unanswered heartbeat, which shows a growing backlog before it is measured.
func (s *checkStream) getFlushDelay() time.Duration {
	delay := max(coalescingDelay, s.replica.getBacklog())
	if s.heartbeatSentAt != 0 {
		delay = max(delay, time.Duration(s.replica.getQueueingDelay(readClock()-s.heartbeatSentAt)))
	}
	return delay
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
	// In the first heartbeat, a first_id announces that the client knows the reasons of deny rules and conditions.
	s.header.FirstId, s.header.CallerNanos = 1, int64(s.callerClock.getStamp(now))
	s.sendBuffer = s.sendBuffer[:0]
	if s.hasUnsentHeartbeat() {
		s.heartbeatSentAt = now
	} else {
		m := s.messages[len(s.messages)-s.unsentCount]
		m.sentAt = now
		s.unsentCount--
		if s.flushTimer != nil {
			s.flushTimer.Stop()
		}
		s.flushTimer, s.isFlushDue = nil, false
		s.header.FirstId = m.firstID
		s.sendBuffer = append(s.sendBuffer, m.payload...)
	}
	s.sendBuffer = appendMessage(s.sendBuffer, &s.header)
	s.mutex.Unlock()
	s.transport.sendMessage(s.sendBuffer)
	s.mutex.Lock()
}
