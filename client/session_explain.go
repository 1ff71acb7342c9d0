package client

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// origin lists the subjects through which a grant was delegated. It never changes.
type origin struct {
	grantID    string
	delegators []string
	// isComplete is false if the caller could not follow the chain to its root.
	isComplete bool
}

// requestLatestAllow returns a channel for the allow of query that expires last.
// Concurrent sessions of one query share a call. Its result can precede a revoke, as that of the first check can.
func (c *Client) requestLatestAllow(query Query) <-chan singleflight.Result {
	return c.sessions.initialExplains.DoChan(fmt.Sprintf("%#v", query), func() (any, error) {
		ctx, cancel := context.WithTimeout(c.lifetime, c.config.CheckTimeout)
		defer cancel()
		sentAt := readClock()
		response, err := c.Explain(ctx, query)
		return allow{Decision: findContinuousAllow(response), sentAt: sentAt}, err
	})
}

// admitPrefetch reports whether maxPrefetchCount admits another Explain call, and counts it if so.
func (m *sessionMonitor) admitPrefetch(now time.Duration) bool {
	m.prefetchMutex.Lock()
	defer m.prefetchMutex.Unlock()
	if now-m.prefetchWindowStart >= budgetWindow {
		m.prefetchWindowStart, m.prefetchCount = now, 0
	}
	if m.prefetchCount == maxPrefetchCount {
		return false
	}
	m.prefetchCount++
	return true
}

// receivePrefetchedAllow applies the result of s.prefetch to a monitored session, unless a later Explain call was answered first.
func (s *session) receivePrefetchedAllow() {
	result := <-s.prefetch
	s.client.sessions.enqueueUpdate(func() {
		if s.explainedExpiry.IsZero() {
			s.applyUnconfirmedAllow(result.Val.(allow))
		}
	})
}

// waitForLatestAllow replaces the allow of a session that is not monitored yet by the one that expires last.
func (s *session) waitForLatestAllow(timeout <-chan time.Time) {
	results := s.client.requestLatestAllow(s.query)
	select {
	case result := <-results:
		if isAnswered(result.Err) {
			s.markExplained(result.Val.(allow).Decision)
		}
		latest := result.Val.(allow)
		if latest.inheritClock(&s.allow, readClock()); latest.Allowed && latest.getExpiry() > s.allow.getExpiry() {
			s.allow = latest
		}
	case <-timeout:
		s.prefetch = results
	case <-s.ctx.Done():
	}
}

// markExplained takes the result of findContinuousAllow.
func (s *session) markExplained(latest Decision) {
	s.isExplained, s.explainedExpiry = true, s.allow.ExpiresAt
	if latest.Allowed {
		s.explainedExpiry = latest.ExpiresAt
	}
}

// isAnswered reports whether a call that returned err has an answer, which can be a refusal.
func isAnswered(err error) bool { return err == nil || !AsError(err).IsRetryable() }

// findContinuousAllow is findLatestAllow, extended by each scheduled grant that checks allow before the previous one expires.
// The result then has no GrantID, because it depends on several grants and the origin of one does not suffice.
// The candidates serve for a replica that does not set ContinuesUntil. One of a group does not count, because it omits
// the starts of its memberships.
func findContinuousAllow(response *pb.ExplainResponse) Decision {
	decision, _ := findLatestAllow(response)
	if end := response.GetContinuesUntil(); end != nil && decision.Allowed {
		decision.GrantID, decision.ExpiresAt = "", end.AsTime()
	}
	intervalWidth := decision.Latest.Sub(decision.Earliest)
	for _, candidate := range response.GetCandidates() {
		isScheduled := candidate.GetReason() == NotYetValid || candidate.GetReason() == ValidityUncertain
		if !decision.Allowed || !isScheduled || len(candidate.GetPath()) > 0 || len(candidate.GetChain()) == 0 {
			continue
		}
		expiresAt, maxStart := candidate.GetExpiresAt().AsTime(), decision.ExpiresAt.Add(-intervalWidth)
		if candidate.GetChain()[0].GetNotBefore().AsTime().Before(maxStart) && expiresAt.After(decision.ExpiresAt) {
			decision.GrantID, decision.ExpiresAt = "", expiresAt
		}
	}
	return decision
}

// sharedExplain is the result of a call of waitForExplain. isCanceled is true if the session that made the call has ended.
type sharedExplain struct {
	response   *pb.ExplainResponse
	sentAt     time.Duration
	isCanceled bool
}

// waitForExplain calls Explain within maxSessionExplainCount. Sessions share a call for query until it is sent.
func (s *session) waitForExplain(query Query) (response *pb.ExplainResponse, sentAt time.Duration, err error) {
	monitor, key := &s.client.sessions, fmt.Sprintf("%#v", query)
	for s.ctx.Err() == nil {
		value, err, _ := monitor.queuedExplains.Do(key, func() (any, error) {
			if err := monitor.explainLimit.Acquire(s.ctx, 1); err != nil {
				return sharedExplain{isCanceled: true}, err
			}
			defer monitor.explainLimit.Release(1)
			monitor.queuedExplains.Forget(key)
			sentAt := readClock()
			response, err := s.client.Explain(s.ctx, query)
			return sharedExplain{response, sentAt, err != nil && getContextError(s.ctx) != nil}, err
		})
		if result := value.(sharedExplain); !result.isCanceled {
			return result.response, result.sentAt, err
		}
	}
	return nil, 0, wrapContextError(s.ctx, errNotSent)
}

// explainCheck finds the allowing grant that expires last, and its origin. It runs
// beside the session's checks, so that a queue of Explain calls delays no revocation.
func (s *session) explainCheck() {
	monitor := &s.client.sessions
	for {
		response, sentAt, err := s.waitForExplain(s.query)
		if s.ctx.Err() != nil {
			return
		}
		monitor.mutex.Lock()
		if isAnswered(err) && s.needsLatestAllow(sentAt) {
			s.markExplained(findContinuousAllow(response))
		}
		// A later check has cleared the impact of changes that the response can lack. They cannot change an origin.
		isCurrent := err != nil || s.impactClearedAt < sentAt || !s.needsLatestAllow(readClock())
		if isCurrent {
			s.isExplaining = false
			s.adoptLatestAllow(response, sentAt)
		} else {
			s.applyUnconfirmedAllow(allow{Decision: findContinuousAllow(response), sentAt: sentAt})
		}
		if err != nil && s.needsLatestAllow(sentAt) {
			s.expiryCheckAt = min(s.expiryCheckAt, readClock()+minRecheckInterval)
		}
		grantID, knownID := s.allow.GrantID, s.origin.grantID
		monitor.mutex.Unlock()
		if isCurrent {
			if err == nil && grantID != knownID {
				s.findOrigin(response, grantID)
			}
			return
		}
	}
}

func (s *session) adoptLatestAllow(response *pb.ExplainResponse, sentAt time.Duration) {
	if decision := findContinuousAllow(response); decision.Allowed && s.needsLatestAllow(sentAt) {
		latest := allow{Decision: decision, sentAt: sentAt}
		s.adoptAllow(latest, (readClock()+latest.getExpiry())/2)
	}
}

// applyUnconfirmedAllow sets the deadline by a result of Explain that can precede a change which the session has already
// checked. Access beyond s.allow has the grace period from that call's sending, and the next Explain confirms or refutes it.
func (s *session) applyUnconfirmedAllow(latest allow) {
	if !latest.Allowed || s.ctx.Err() != nil {
		return
	}
	now, config := readClock(), &s.client.config
	latest.inheritClock(&s.allow, now)
	getDeadline := func(a *allow) time.Duration {
		return max(a.getExpiry()-config.SessionExpiryMargin, min(s.deadline, (now+a.getExpiry())/2))
	}
	latestDeadline, gracePeriod := getDeadline(&latest), config.SessionGracePeriod
	s.retainedGrantID = latest.GrantID
	if s.isRevoked(latest.GrantID) {
		gracePeriod = min(gracePeriod, 2*explainDuration) // This covers that call and the next.
	}
	s.deadline = max(getDeadline(&s.allow), min(latestDeadline, latest.sentAt+gracePeriod))
	s.isExplained = s.isExplained && s.deadline >= latestDeadline
	s.expiryTimer.Reset(s.deadline - now)
	dueAt := s.expiryCheckAt
	s.scheduleExpiryCheck(now)
	s.expiryCheckAt = min(s.expiryCheckAt, dueAt)
}

// findOrigin sets s.origin, unless the cluster cannot decide. A checker is shown no
// ancestors, but a grant's parent is a candidate for the same query of its issuer.
func (s *session) findOrigin(response *pb.ExplainResponse, grantID string) {
	found, grant := origin{grantID: grantID}, findCandidate(response, grantID)
	for grant.GetParentGrantId() != "" {
		found.delegators = append(found.delegators, grant.GetIssuer())
		response, _, err := s.waitForExplain(Query{Subject: grant.GetIssuer(), Action: s.query.Action, Resource: s.query.Resource})
		if !isAnswered(err) {
			return
		}
		grant = findCandidate(response, grant.GetParentGrantId())
	}
	found.isComplete = grant != nil
	monitor := &s.client.sessions
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	monitor.index.removeSession(s)
	s.origin = found
	monitor.index.addSession(s)
	// The changes since the last check were not compared with these delegators.
	if s.impact == model.EndsDelegatedAllow && len(found.delegators) > 0 {
		s.impact = model.EndsAnyAllow
	}
}

// findCandidate returns nil if response does not list the grant.
func findCandidate(response *pb.ExplainResponse, grantID string) *pb.Grant {
	for _, candidate := range response.GetCandidates() {
		if chain := candidate.GetChain(); len(chain) > 0 && chain[0].GetGrantId() == grantID {
			return chain[0]
		}
	}
	return nil
}
