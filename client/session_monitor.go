package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model"
)

const (
	// monitorInterval is the resolution of a session's times, other than its deadline.
	monitorInterval = 50 * time.Millisecond
	// sessionSilenceTimeout is two heartbeats of a watch. The monitor then opens another.
	sessionSilenceTimeout = 400 * time.Millisecond
	// maxFloorAge is how far the time floor of a watch response may trail the cluster's time.
	// An older one shows a backlog or a cluster without a clock, and confirms no session.
	maxFloorAge = 500 * time.Millisecond
	// refusedWatchDelay is the wait before a refused watch is tried again.
	refusedWatchDelay = 5 * time.Second
	// maxWatchBackoff bounds the wait between watches that fail in a row. One that outlasts stableWatchDuration ends the row.
	maxWatchBackoff     = 4 * time.Second
	stableWatchDuration = 10 * time.Second
)

// sessionMonitor runs one watch for the sessions of a client, while there are any.
type sessionMonitor struct {
	client       *Client
	explainLimit *semaphore.Weighted
	// initialExplains has the calls of requestLatestAllow, and queuedExplains those of waitForExplain, by query.
	initialExplains, queuedExplains singleflight.Group

	// prefetchMutex guards prefetchCount, the calls that admitPrefetch has admitted since prefetchWindowStart.
	prefetchMutex       sync.Mutex
	prefetchCount       int
	prefetchWindowStart time.Duration

	// updateMutex guards updates, which wait for mutex.
	updateMutex sync.Mutex
	updates     []func()

	mutex sync.Mutex
	index sessionIndex
	// filter is the query of all sessions since the monitor started, or nil if they differ.
	filter *Query
	// stopMonitor ends the monitor's goroutines. They change nothing afterwards.
	stopMonitor context.CancelFunc
	// cursor follows the last change that the sessions have seen, which was current at watchedAt.
	cursor    string
	watchedAt time.Duration
	// latestAllow is the latest reading of the cluster's time.
	latestAllow allow
}

// enqueueUpdate runs update under m.mutex, together with the others that arrive until that is free. When all sessions are
// checked at once, the watch would otherwise wait behind each of them, and its delay would cause further checks.
func (m *sessionMonitor) enqueueUpdate(update func()) {
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	m.updates = append(m.updates, update)
	if len(m.updates) == 1 {
		go m.runUpdates()
	}
}

func (m *sessionMonitor) runUpdates() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.updateMutex.Lock()
	updates := m.updates
	m.updates = nil
	m.updateMutex.Unlock()
	for _, update := range updates {
		update()
	}
}

func (m *sessionMonitor) addSession(s *session) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case len(m.index.all) == 0:
		m.index = newSessionIndex()
		m.cursor, m.latestAllow = "", s.allow
		m.startMonitor(&s.query)
	case m.filter != nil && *m.filter != s.query:
		m.stopMonitor()
		m.startMonitor(nil)
	}
	m.index.addSession(s)
	// The watch can have passed a change that followed the first check.
	s.impact, s.confirmedAt, s.checkedAt = model.EndsAnyAllow, s.allow.sentAt, -minRecheckInterval
	s.scheduleExpiryCheck(readClock())
	s.advanceState(readClock(), m.watchedAt)
}

// removeSession requires m.mutex.
func (m *sessionMonitor) removeSession(s *session) {
	m.index.removeSession(s)
	if len(m.index.all) == 0 {
		m.stopMonitor()
	}
}

func (m *sessionMonitor) startMonitor(filter *Query) {
	ctx, cancel := context.WithCancel(m.client.lifetime)
	m.filter, m.stopMonitor = filter, cancel
	go m.runWatch(ctx, m.cursor, filter)
	go func() {
		for wait.Sleep(ctx, monitorInterval) == nil {
			m.mutex.Lock()
			m.advanceSessions()
			m.mutex.Unlock()
		}
	}()
}

func (m *sessionMonitor) advanceSessions() {
	now := readClock()
	for s := range m.index.all {
		s.advanceState(now, m.watchedAt)
	}
}

// runWatch follows the changes after cursor, on one replica after another, until ctx ends.
//
// A new watch costs a replica reads of its own, so the watches of many clients could prolong the overload that silenced them.
// Each failure in a row therefore adds to the wait and to the tolerated silence. Meanwhile the sessions poll.
func (m *sessionMonitor) runWatch(ctx context.Context, cursor string, filter *Query) {
	for delay := time.Duration(0); ctx.Err() == nil; delay = min(2*delay+monitorInterval, maxWatchBackoff) {
		request, retryAt := &pb.WatchRequest{Cursor: cursor}, readClock()+monitorInterval
		if filter != nil {
			request.Check = filter.toProto()
		}
		lastCursor, duration, err := m.followReplica(ctx, request, sessionSilenceTimeout+delay)
		if cursor = lastCursor; duration > stableWatchDuration {
			delay = 0
		}
		switch {
		case isFailoverError(err):
			if filter != nil {
				cursor = "" // One check costs less than the missed changes.
			}
		case cursor != "":
			cursor = ""
		default:
			retryAt += refusedWatchDelay
		}
		_ = wait.Sleep(ctx, max(retryAt-readClock(), addJitter(delay)))
	}
}

// followReplica returns the last cursor, the time from the first response to the last, and the error that ended the watch.
func (m *sessionMonitor) followReplica(ctx context.Context, request *pb.WatchRequest, silenceTimeout time.Duration,
) (cursor string, duration time.Duration, _ *Error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cursor = request.GetCursor()
	w, err := m.client.openWatch(ctx, request)
	for openedAt := readClock(); err == nil; err = w.receiveResponse(silenceTimeout) {
		m.applyResponse(ctx, w.response, cursor == "")
		cursor, duration = w.response.GetCursor(), readClock()-openedAt
	}
	return cursor, duration, err
}

// applyResponse records the impact of a response on each session. With followsGap, changes before it were missed.
func (m *sessionMonitor) applyResponse(ctx context.Context, response *pb.WatchResponse, followsGap bool) {
	var changes []*pb.Change
	for _, event := range response.GetEvents() {
		if model.CanEndAccess(event.GetChange().GetKind()) {
			changes = append(changes, event.GetChange())
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if ctx.Err() != nil {
		return
	}
	m.cursor = response.GetCursor()
	now := readClock()
	floor, elapsed := response.GetExpiredBefore().AsTime(), now-m.latestAllow.sentAt
	if floor.After(m.latestAllow.Earliest.Add(elapsed - maxFloorAge)) {
		m.watchedAt = now
	}
	// The deadlines are late if readClock has stood still, as it does while the machine is suspended.
	hasLostTime := floor.After(m.latestAllow.Latest.Add(elapsed + monitorInterval))
	affected, sharedImpact := m.index.recordChanges(changes)
	if followsGap || hasLostTime {
		sharedImpact = model.EndsAnyAllow
	}
	if sharedImpact != model.EndsNoAllow {
		affected = m.index.all
	}
	for s := range affected {
		s.impact = max(s.impact, sharedImpact)
		s.advanceState(now, m.watchedAt)
	}
}
