package client

import (
	"math"
	"slices"
	"time"
)

// The watchdog is a stream's one timer. It sends heartbeats, detects a stall,
// hedges overdue checks and enforces their timeouts. On a healthy stream it is
// postponed before it fires, except for the idle heartbeat.
//
// One overdue check is no stall, because a check rightly waits for a concurrent
// write to its grant. The watchdog then sends a heartbeat, and the replica is
// stalled only if that heartbeat or a second check becomes overdue as well. The answer to
// a heartbeat ends a stall, because the replica has then read every check sent before it.

const (
	heartbeatInterval = 2 * time.Second
	// probeInterval is the heartbeat interval until initialHeartbeatCount answers have measured the round trip, and
	// while the replica refuses checks. It then doubles up to heartbeatInterval, if the client's own site can answer.
	probeInterval         = 250 * time.Millisecond
	initialHeartbeatCount = 3
	// minRepeatedProbeInterval separates the heartbeats for a check that waits at a replica which has read it.
	minRepeatedProbeInterval = 50 * time.Millisecond
	// For activeDuration after its last result, a stream uses probeInterval with a replica that needs the caller's
	// clock, because that one answers under its lease only if the stream had a recent message.
	activeDuration = time.Minute
	// recoveryInterval measures a replica that has become too slow to get checks.
	recoveryInterval = 500 * time.Millisecond
	// standbyInterval keeps such a replica able to take over the checks of the other streams under its lease.
	standbyInterval = 400 * time.Millisecond
	// streamResetDelay is how long past CheckTimeout a message may stay unanswered before it is
	// discarded, and a replica may answer nothing at all before the stream is replaced.
	streamResetDelay = 5 * time.Second
)

func (s *checkStream) getOverdueDelay() time.Duration {
	return s.replica.getOverdueDelay(s.replica.client.config.HedgeDelay)
}

func (s *checkStream) getNextHeartbeatTime() time.Duration {
	return s.lastSentAt + s.getHeartbeatInterval()
}

// getHeartbeatInterval is as long as it can be, because a heartbeat costs a replica as much as a check,
// and most clients of a fleet check rarely.
func (s *checkStream) getHeartbeatInterval() time.Duration {
	r, router := s.replica, &s.replica.client.router
	isActive := s.lastResultAt != 0 && s.lastSentAt-s.lastResultAt < activeDuration
	switch {
	case r.isRefusing() && len(s.messages) == 0 && router.hasWorkingLocalReplica(s.lastSentAt):
		return min(probeInterval<<min(s.refusedHeartbeatCount/initialHeartbeatCount, 8), heartbeatInterval)
	case len(s.messages) > 0 || r.isRefusing() || s.answeredHeartbeatCount < initialHeartbeatCount || isActive && s.needsCallerClock:
		return probeInterval
	case s.needsCallerClock && router.hasResultAfter(s.lastSentAt-activeDuration):
		return standbyInterval
	case isActive && router.isAvoidedAsSlow(r):
		return recoveryInterval
	case r.isSpare(s.lastSentAt):
		return spareInterval
	default:
		return heartbeatInterval
	}
}

// isAvoidedAsSlow reports whether slow gets no checks because another replica of the own site is much faster.
func (r *router) isAvoidedAsSlow(slow *replica) bool {
	return slow.isLocal.Load() && slices.ContainsFunc(*r.replicas.Load(), func(other *replica) bool {
		return other.isLocal.Load() && other.isMeasured() && slow.isSlowerThan(&other.health, r.client.config.HedgeDelay/3)
	})
}

func (s *checkStream) setWatchdog(now, deadline time.Duration) {
	s.watchdogDeadline = deadline
	s.watchdog.Reset(deadline - now)
}

// advanceWatchdog makes the watchdog run no later than deadline.
func (s *checkStream) advanceWatchdog(now, deadline time.Duration) {
	if deadline < s.watchdogDeadline {
		s.setWatchdog(now, deadline)
	}
}

// postponeWatchdog postpones the watchdog to the next heartbeat if nothing is unanswered.
func (s *checkStream) postponeWatchdog(now time.Duration) {
	if len(s.messages) == 0 && s.heartbeatQueuedAt == 0 {
		s.setWatchdog(now, s.getNextHeartbeatTime())
	}
}

// probeReplica sends a heartbeat unless one is unanswered.
func (s *checkStream) probeReplica() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		s.queueHeartbeat(readClock())
	}
}

func (s *checkStream) queueHeartbeat(now time.Duration) {
	if s.heartbeatQueuedAt == 0 {
		s.heartbeatQueuedAt = now
		s.advanceWatchdog(now, now+s.getOverdueDelay())
		s.startSending(false)
	}
}

func (s *checkStream) receiveHeartbeat(response *streamResponse) {
	var refusal *Error
	if len(response.results) > 0 {
		refusal = convertProtoError(response.results[0].Error)
	}
	s.setRefusal(refusal)
	s.replica.reportRouteFailure(refusal)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refusedHeartbeatCount++; refusal == nil {
		s.refusedHeartbeatCount = 0
		s.replica.discoveryDigest.Store(new(response.header.DiscoveryDigest))
	}
	now := readClock()
	if response.header.NeedsCallerClock {
		s.needsCallerClock = true
		s.callerClock.followUnslewedClock(readUnslewedClock)
	}
	s.replica.extraDelay.Store(int64(min(time.Duration(response.header.ExtraDelayMillis)*time.Millisecond, maxExtraDelay)))
	if s.heartbeatSentAt != 0 {
		s.replica.observeHeartbeat(now - s.heartbeatSentAt)
		if s.answeredHeartbeatCount >= initialHeartbeatCount {
			s.replica.observeCongestion(now, s.replica.getBacklog())
		}
		if len(s.messages) == 0 && (s.lastResultAt == 0 || now-s.lastResultAt >= heartbeatInterval) {
			// A replica that is avoided for its latency has no other samples.
			s.replica.observeLatency(now - s.heartbeatSentAt)
		}
		s.probedAt, s.heartbeatQueuedAt, s.heartbeatSentAt = s.heartbeatSentAt, 0, 0
		s.answeredHeartbeatCount++
	}
	s.replica.answeredAt.Store(int64(now))
	s.updateStall(now)
	s.postponeWatchdog(now)
	s.startSending(false)
}

// updateStall publishes since when the replica has been stalled, or 0, and returns that.
func (s *checkStream) updateStall(now time.Duration) (stallStart time.Duration, isNew bool) {
	overdueBefore := now - s.getOverdueDelay()
	stallStart = s.findSecondCheckAfter(max(s.lastResultAt, s.probedAt))
	// Results prove that the replica is alive even if the heartbeat is queued behind checks.
	if s.heartbeatQueuedAt != 0 {
		stallStart = min(stallStart, max(s.heartbeatQueuedAt, s.lastResultAt))
	}
	if stallStart > overdueBefore {
		stallStart = 0
	}
	overdueStart := s.findSecondCheckAfter(s.lastResultAt)
	if overdueStart > overdueBefore {
		overdueStart = 0
	}
	// A renewal must not end or shorten a stall, so neither a superseded stream nor its unanswered successor replaces one.
	hasAnswer := s.answeredHeartbeatCount > 0 || s.lastResultAt != 0
	if !s.isCurrent() || !hasAnswer && s.replica.stalledSince.Load() != 0 {
		return stallStart, false
	}
	s.replica.overdueSince.Store(int64(overdueStart))
	return stallStart, s.replica.setStallStart(now, stallStart) == 0 && stallStart != 0
}

// findSecondCheckAfter returns when the second unanswered lease check after start was queued, or the maximum duration.
func (s *checkStream) findSecondCheckAfter(start time.Duration) time.Duration {
	checkCount := 0
	for _, m := range s.messages {
		if m.queuedAt > start {
			if checkCount += m.leaseCheckCount; checkCount >= 2 {
				return m.queuedAt
			}
		}
	}
	return math.MaxInt64
}

// hedge is a check to send to a second replica or, without a target, to time out.
type hedge struct {
	check  pendingCheck
	target *replica
}

func (s *checkStream) runWatchdog() {
	hedges := s.inspectMessages()
	for i := range hedges {
		if h := &hedges[i]; h.target != nil {
			h.check.startAttempt(h.target, readClock())
		} else {
			h.check.failWithTimeout(s.replica, readClock())
		}
	}
}

// inspectMessages does the watchdog's work under the mutex and schedules its next run.
func (s *checkStream) inspectMessages() (hedges []hedge) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return nil
	}
	now := readClock()
	s.discardMessages(now)
	stallStart, isNewStall := s.updateStall(now)
	if stallStart != 0 && s.isCurrent() {
		sendSignal(s.replica.stalls)
	}

	overdueDelay := s.getOverdueDelay()
	needsHeartbeat := now >= s.getNextHeartbeatTime()
	next := now + spareInterval
	for _, m := range s.messages {
		if now >= m.inspectAt || isNewStall {
			m.inspectAt = getRevisitTime(now, m.queuedAt, overdueDelay, s.replica.scaleDelay(slowCheckDelay))
			hedges = s.inspectMessage(m, now, hedges)
			// The heartbeat also measures the backlog, if that is why the message is overdue.
			isBacklogged := !s.hasBeenRead(m) && s.probedAt <= now-probeInterval
			isProbeDue := !s.hasBeenRead(m) || s.probedAt <= now-minRepeatedProbeInterval
			needsHeartbeat = needsHeartbeat || isBacklogged || isProbeDue && s.lastResultAt <= now-overdueDelay
		}
		next = min(next, m.inspectAt)
	}
	if needsHeartbeat {
		s.queueHeartbeat(now)
	}
	switch {
	case s.heartbeatQueuedAt == 0:
		next = min(next, s.getNextHeartbeatTime())
	case stallStart == 0:
		next = min(next, max(now, s.heartbeatQueuedAt, s.lastResultAt)+overdueDelay)
	default:
		next = min(next, now+heartbeatInterval)
	}
	// A replica that answers anything keeps its stream, because a handshake would add to its overload.
	if stallStart != 0 && now-stallStart > s.getResetAge() {
		s.cancel()
	}
	s.setWatchdog(now, next)
	return hedges
}

func (s *checkStream) getResetAge() time.Duration {
	return s.replica.client.config.CheckTimeout + streamResetDelay
}

// discardMessages drops the messages whose checks are all finished, if they are unsent, or were read and have reached
// the reset age. The others still count toward the limits on what is pending, because they occupy the socket or the replica.
func (s *checkStream) discardMessages(now time.Duration) {
	firstUnsentID := s.nextID
	if s.unsentCount > 0 {
		firstUnsentID = s.messages[len(s.messages)-s.unsentCount].firstID
	}
	s.messages = slices.DeleteFunc(s.messages, func(m *message) bool {
		isSent := m.firstID < firstUnsentID
		if isSent && (now-m.queuedAt <= s.getResetAge() || !s.hasBeenRead(m)) || !m.isFinished() {
			return false
		}
		if !isSent {
			s.unsentCount--
		}
		s.pendingCount -= m.unansweredCount
		s.pendingSize -= len(m.payload)
		return true
	})
}

// hasBeenRead reports whether the replica has answered a check of m, a later check or a later heartbeat.
func (s *checkStream) hasBeenRead(m *message) bool {
	return m.firstID <= s.highestAnsweredID || m.sentAt != 0 && m.sentAt < s.probedAt
}

// getRevisitTime doubles the age at which an overdue check is inspected, apart from the
// ages at which the hedge policy changes. Go runs timers ahead of network reads, so
// frequent inspections in a busy process would delay the answers that they wait for.
func getRevisitTime(now, queuedAt, overdueDelay, slowDelay time.Duration) time.Duration {
	next := now + max(overdueDelay, now-queuedAt)
	for _, age := range [...]time.Duration{failedStallDuration + overdueDelay, slowDelay, undialedCost + overdueDelay} {
		if queuedAt+age > now {
			next = min(next, queuedAt+age)
		}
	}
	return next
}

// inspectMessage appends the checks of m that are to be hedged or timed out. Once
// all are hedged, it postpones the next inspection to their deadline.
func (s *checkStream) inspectMessage(m *message, now time.Duration, hedges []hedge) []hedge {
	revisitTime := m.inspectAt
	m.inspectAt = now + heartbeatInterval
	for i := range m.checks {
		check := &m.checks[i]
		if check.isFinished() {
			continue
		}
		if now >= check.deadline {
			check.shareAttempts(s.replica)
			hedges = append(hedges, hedge{check: *check})
			continue
		}
		m.inspectAt = min(m.inspectAt, check.deadline)
		if !check.isHedged && !s.isSlowEverywhere(m, i, now) {
			if target := check.selectHedge(s.replica, now, now-m.queuedAt); target != nil {
				hedges = append(hedges, hedge{check: *check, target: target})
				check.isHedged = true
			}
		}
		if !check.isHedged {
			m.inspectAt = min(m.inspectAt, revisitTime)
		}
	}
	return hedges
}

// isSlowEverywhere reports whether an overdue check of a healthy replica would take as long at any other. That
// holds for an expensive check. One that a later check has overtaken waits for a write, normally for under slowCheckDelay.
func (s *checkStream) isSlowEverywhere(m *message, checkIndex int, now time.Duration) bool {
	isOvertaken := m.firstID+uint64(checkIndex) < s.highestAnsweredID && now-m.queuedAt < s.replica.scaleDelay(slowCheckDelay)
	return (m.checks[checkIndex].isExpensive || isOvertaken) && s.replica.getStall(now) == 0 && !s.replica.isRefusing()
}
