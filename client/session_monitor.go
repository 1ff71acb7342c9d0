package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// maxTimerDelay bounds how late a session ends after a suspension of the machine, which a timer does not count.
const maxTimerDelay = 50 * time.Millisecond

// sessionMonitor runs a client's sessionTable on the real clock, and keeps a session stream open while there are sessions.
type sessionMonitor struct {
	client *Client
	// changes has an element after the table has got a change to send.
	changes chan struct{}
	// explanationSlots has an element for each call of Explain in progress.
	explanationSlots chan struct{}

	// dueAt is no later than the next end or poll of a session in the table.
	dueAt atomic.Int64

	resultMutex sync.Mutex
	results     []pollResult

	mutex sync.Mutex
	table sessionTable
	// timer is nil before the first session.
	timer *time.Timer
	// isStreaming is true while runStreams runs. usedAt is when the table last had a session.
	isStreaming bool
	usedAt      time.Duration
}

func newSessionMonitor(c *Client) *sessionMonitor {
	m := &sessionMonitor{
		client: c, changes: make(chan struct{}, 1), table: newSessionTable(c.config.SessionGracePeriod, c.config.SessionExpiryMargin),
		explanationSlots: make(chan struct{}, maxExplainedCount),
	}
	m.dueAt.Store(int64(maxClockTime))
	context.AfterFunc(c.lifetime, m.advanceTime)
	return m
}

// addSession has s monitored until its context ends.
func (m *sessionMonitor) addSession(s *session, allow Decision, sentAt time.Duration) {
	m.updateTable(func(now time.Duration) {
		m.table.addSession(s, allow, sentAt, now)
		s.unregister = context.AfterFunc(s.ctx, func() { m.updateTable(func(time.Duration) { m.table.removeSession(s) }) })
	})
}

func (m *sessionMonitor) advanceTime() { m.updateTable(func(time.Duration) {}) }

// updateTable calls update with the mutex, advances the table to the present, and performs its effects.
func (m *sessionMonitor) updateTable(update func(now time.Duration)) {
	m.mutex.Lock()
	now := readClock()
	update(now)
	m.table.advanceTime(now)
	if m.client.lifetime.Err() != nil {
		for _, s := range m.table.sessions {
			m.table.failSession(s, "the session has no client", errClosed, now)
		}
	}
	m.scheduleWork(now)
	effects := m.table.effects
	m.table.effects = sessionEffects{}
	// The mutex ensures that a session that has left the table is canceled before its start returns.
	for _, s := range effects.ended {
		s.unregister()
		s.cancel(s.cause)
	}
	dueAt := maxClockTime
	if len(m.table.byWake) > 0 {
		dueAt = m.table.byWake[0].wakeAt
	}
	m.dueAt.Store(int64(dueAt))
	m.mutex.Unlock()
	for _, s := range effects.evaluated {
		sendSignal(s.evaluations)
	}
	if len(effects.polled) > 0 {
		go m.checkSessions(effects.polled, now)
	}
	for _, s := range effects.explained {
		go m.explainSession(s)
	}
}

func (m *sessionMonitor) checkSessions(sessions []*session, sentAt time.Duration) {
	queries := make([]Query, len(sessions))
	for index, s := range sessions {
		queries[index] = s.query
		queries[index].Quorum = false
	}
	m.client.CheckAllAsync(queries, func(index int, decision Decision, err error) {
		m.queueResult(pollResult{session: sessions[index], sentAt: sentAt, decision: decision, failure: AsError(err)})
	})
}

// explainSession finds the end of the whole access of s, whereas a check names one grant.
func (m *sessionMonitor) explainSession(s *session) {
	m.explanationSlots <- struct{}{}
	defer func() { <-m.explanationSlots }()
	ctx, cancel := context.WithTimeout(s.ctx, m.client.config.CheckTimeout)
	defer cancel()
	result, query := pollResult{session: s, sentAt: readClock(), isExplanation: true}, s.query
	query.Quorum = false
	response, err := m.client.Explain(ctx, query)
	result.failure = AsError(err)
	result.decision, result.isExpiryFinal = findSessionExpiry(response)
	m.queueResult(result)
}

// queueResult does not block. The results that arrive before the table is free share one update of it.
func (m *sessionMonitor) queueResult(result pollResult) {
	m.resultMutex.Lock()
	defer m.resultMutex.Unlock()
	if m.results = append(m.results, result); len(m.results) == 1 {
		go m.updateTable(m.applyResults)
	}
}

func (m *sessionMonitor) applyResults(time.Duration) {
	m.resultMutex.Lock()
	results := m.results
	m.results = nil
	m.resultMutex.Unlock()
	now := readClock()
	for index := range results {
		m.table.applyPoll(&results[index], now)
	}
}

// scheduleWork needs the mutex.
func (m *sessionMonitor) scheduleWork(now time.Duration) {
	if len(m.table.sessions) == 0 {
		return
	}
	if delay := min(m.table.byWake[0].wakeAt-now, maxTimerDelay); m.timer == nil {
		m.timer = time.AfterFunc(delay, m.advanceTime)
	} else {
		m.timer.Reset(delay)
	}
	if m.usedAt = now; !m.isStreaming {
		m.isStreaming = true
		go m.runStreams()
	}
	if m.table.hasUnsentChanges() {
		sendSignal(m.changes)
	}
}

// isIdle reports whether the stream is no longer needed. It needs the mutex.
func (m *sessionMonitor) isIdle(now time.Duration) bool {
	return len(m.table.sessions) == 0 && now-m.usedAt >= idleStreamTimeout
}

// sendSignal leaves an element in a channel of capacity 1.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
