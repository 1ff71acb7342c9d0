package client

import (
	"context"
	"fmt"
	"time"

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

// waitForLatestAllow replaces the allow of a session that is not monitored yet by the one that expires last.
// Concurrent sessions of one query share a call. Its result can precede a revoke, as that of the first check can.
func (s *session) waitForLatestAllow() {
	c := s.client
	results := c.sessions.initialExplains.DoChan(fmt.Sprintf("%#v", s.query), func() (any, error) {
		ctx, cancel := context.WithTimeout(c.lifetime, c.config.CheckTimeout)
		defer cancel()
		sentAt := readClock()
		response, err := c.Explain(ctx, s.query)
		decision, _ := findLatestAllow(response)
		return allow{Decision: decision, sentAt: sentAt}, err
	})
	select {
	case result := <-results:
		if latest := result.Val.(allow); latest.Allowed && latest.getExpiry() > s.allow.getExpiry() {
			s.allow = latest
		}
	case <-s.ctx.Done():
	}
}

// explainCheck finds the allowing grant that expires last, and its origin. It runs
// beside the session's checks, so that a queue of Explain calls delays no revocation.
func (s *session) explainCheck() {
	monitor := &s.client.sessions
	if monitor.explainLimit.Acquire(s.ctx, 1) != nil {
		return
	}
	defer monitor.explainLimit.Release(1)
	for {
		sentAt := readClock()
		response, err := s.client.Explain(s.ctx, s.query)
		monitor.mutex.Lock()
		// A later check has cleared the impact of changes that the response can lack.
		isCurrent := err != nil || s.impactClearedAt < sentAt
		if isCurrent {
			s.isExplaining = false
			s.adoptLatestAllow(response, sentAt)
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
	if decision, _ := findLatestAllow(response); decision.Allowed && s.needsLatestAllow(sentAt) {
		latest := allow{Decision: decision, sentAt: sentAt}
		s.adoptAllow(latest, (readClock()+latest.getExpiry())/2)
	}
}

// findOrigin sets s.origin, unless the cluster cannot decide. A checker is shown no
// ancestors, but a grant's parent is a candidate for the same query of its issuer.
func (s *session) findOrigin(response *pb.ExplainResponse, grantID string) {
	found, grant := origin{grantID: grantID}, findCandidate(response, grantID)
	for grant.GetParentGrantId() != "" {
		found.delegators = append(found.delegators, grant.GetIssuer())
		response, err := s.client.Explain(s.ctx, Query{Subject: grant.GetIssuer(), Action: s.query.Action, Resource: s.query.Resource})
		if err != nil && AsError(err).IsRetryable() {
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
