package client

import (
	"slices"
	"sort"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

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
		if retirements := response.header.Retirements; len(retirements) > 0 {
			s.replica.client.retirements.setList(append([]byte(streamSenderPrefix), s.transport.getServerKey()...), retirements)
		}
		if response.isHeartbeatAnswer() {
			s.receiveHeartbeat(&response)
			continue
		}
		answered = s.removeAnswered(&response, answered[:0])
		for i := range answered {
			s.deliverResult(&answered[i], &response.header)
		}
		clear(answered)
		s.flushChecks()
	}
}

// findCheck returns an unanswered check that has been sent, or nil, and the index of its message.
func (s *checkStream) findCheck(id uint64) (messageIndex int, check *pendingCheck) {
	sent := s.messages[:len(s.messages)-s.unsentCount]
	messageIndex = sort.Search(len(sent), func(i int) bool { return sent[i].firstID > id }) - 1
	if messageIndex < 0 {
		return 0, nil
	}
	m := sent[messageIndex]
	if offset := id - m.firstID; offset < uint64(len(m.checks)) && m.checks[offset].callback != nil {
		return messageIndex, &m.checks[offset]
	}
	return 0, nil
}

// removeAnswered moves the checks that response answers from the stream to answered.
func (s *checkStream) removeAnswered(response *streamResponse, answered []answeredCheck) []answeredCheck {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range response.header.ExpensiveIds {
		if _, check := s.findCheck(id); check != nil {
			check.isExpensive = true
			s.highestAnsweredID = max(s.highestAnsweredID, id)
		}
	}
	now, shedCount := readClock(), 0
	s.replica.setStallStart(now, 0)
	for i := range response.results {
		result := &response.results[i]
		index, check := s.findCheck(result.Id)
		if check == nil {
			continue
		}
		m := s.messages[index]
		if result.GetError().GetReason() == ReasonOverloaded {
			shedCount++
		}
		// Latency alone can be a wait for a write, which is as long at every replica. An outage that has ended is no congestion.
		isSlow := now-m.queuedAt >= s.replica.scaleDelay(slowCheckDelay) && !s.replica.hasReturnedAfter(m.queuedAt)
		if isSlow && !check.isExpensive && (result.Error != nil || check.isHedged && check.isFinished()) {
			s.replica.observeCongestion(now, now-m.queuedAt)
		}
		answered = append(answered, answeredCheck{pendingCheck: *check, result: result, queuedAt: m.queuedAt})
		*check = pendingCheck{}
		s.highestAnsweredID = max(s.highestAnsweredID, result.Id)
		s.pendingCount--
		if m.unansweredCount--; m.unansweredCount == 0 {
			s.pendingSize -= len(m.payload)
			s.messages = slices.Delete(s.messages, index, index+1)
			messagePool.Put(m)
		}
	}
	if len(answered) > 0 {
		s.replica.resultAt.Store(int64(now))
		latency := now - answered[0].queuedAt
		s.replica.limitBacklog(latency)
		if !answered[0].query.Quorum {
			s.observeCheckLatency(answered[0].queuedAt, latency)
		}
		s.replica.client.router.hedgeBudget.countResults(now, s.replica, len(answered)-shedCount)
		if response.header.Saturated {
			s.replica.observeSaturation(now)
		}
		if shedCount > 0 {
			latency = shedLatency
		}
		roundTrip := time.Duration(s.replica.roundTrip.Load())
		s.throttle.observeResults(now, latency, roundTrip, len(answered)-shedCount, response.header.Saturated || shedCount > 0)
	}
	s.replica.answeredAt.Store(int64(now))
	s.replica.overdueSince.Store(0)
	s.lastResultAt = now
	s.postponeWatchdog(now)
	return answered
}

// observeCheckLatency must precede the update of lastResultAt.
func (s *checkStream) observeCheckLatency(queuedAt, latency time.Duration) {
	s.replica.observeLatency(latency)
	if queuedAt < s.lastResultAt {
		latency = 0
	}
	s.replica.raiseLatency(min(latency, s.isolatedLatency))
	s.isolatedLatency = latency
}

func (s *checkStream) deliverResult(answered *answeredCheck, header *pb.CheckStreamResponse) {
	if err := convertProtoError(answered.result.Error); err != nil {
		if s.repeatWithoutContext(answered.pendingCheck, err) {
			return
		}
		if err.IsRetryable() && !s.replica.isRefusing() {
			// The heartbeat's answer lifts the refusal if only this check was affected.
			s.setRefusal(err)
			s.probeReplica()
		}
		answered.failAttempt(s.replica, err)
		return
	}
	decision := newStreamDecision(answered.result, header)
	// The clock is read for each check, because the callbacks before it take time.
	if decision.Allowed {
		if now := readClock(); decision.mayHaveExpired(now - answered.queuedAt) {
			answered.repeatAttempt(s.replica, now)
			return
		}
	}
	if attempts := answered.attempts; attempts != nil && !attempts.isFinished.Load() {
		attempts.mutex.Lock()
		attempts.failover.refundHedges(s.replica, readClock()-answered.queuedAt)
		attempts.mutex.Unlock()
	}
	answered.finish(decision, nil)
}
