package client

import (
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

// A session polls with checks while no stream confirms it in time. Checks fail over by themselves and wait for no other
// session, so neither a backlog of evaluations nor a move of the stream delays a revoke or ends a valid session.

const (
	// pollInterval separates the checks of a session. Near its expiry and after an error, a refused session uses minPollInterval.
	pollInterval    = 600 * time.Millisecond
	minPollInterval = 250 * time.Millisecond
	// explanationLead is how long before the end of a checked grant a session asks Explain whether another one takes over.
	explanationLead = 2 * time.Second
	// registrationRetryDelay is the wait before a refused session is registered again on the same stream.
	registrationRetryDelay = 5 * time.Second
)

func (t *sessionTable) isRefused(s *session) bool {
	return !s.isFollowed && (s.isRefused || t.isStreamRefused)
}

func (t *sessionTable) getPollTime(s *session) time.Duration {
	allowedAt := max(t.getConfirmedTime(s), s.polledAt)
	switch {
	case s.isPolling || s.isFollowed && !t.isStreamLate:
		return maxClockTime
	case !t.isRefused(s):
		return max(s.nextPollAt, allowedAt+t.maxConfirmationAge)
	case s.isStarting:
		return s.nextPollAt
	default:
		return max(s.nextPollAt, min(allowedAt+pollInterval, t.getDeadline(s)-minPollInterval))
	}
}

func (t *sessionTable) startPoll(s *session, now time.Duration) {
	s.isPolling, s.nextPollAt, t.effects.polled = true, now+pollInterval, append(t.effects.polled, s)
	if t.isRefused(s) {
		s.nextPollAt = now + minPollInterval
	}
	t.scheduleSession(s)
}

func (t *sessionTable) startExplanation(s *session) {
	if !s.isExplaining {
		s.isExplaining, t.effects.explained = true, append(t.effects.explained, s)
	}
}

// pollResult is the answer to a check or a call of Explain that was sent at sentAt.
type pollResult struct {
	session *session
	sentAt  time.Duration
	// The expiry of decision is that of the whole access if isExpiryFinal, and otherwise that of one grant.
	decision                     Decision
	failure                      *Error
	isExplanation, isExpiryFinal bool
}

// findSessionExpiry returns the decision of response with the expiry of the whole access. isFinal is false if that is only a lower bound.
func findSessionExpiry(response *pb.ExplainResponse) (decision Decision, isFinal bool) {
	decision, isFinal = findLatestAllow(response)
	if end := response.GetSessionExpiresAt(); end != nil {
		// A check denies at a boundary within continuous access, which a session crosses.
		decision.ExpiresAt, decision.Allowed = end.AsTime(), decision.Allowed || end.AsTime().After(decision.Latest)
		return decision, true
	}
	// A replica before version 0.6.0 omits session_expires_at, and its continues_until ends at a boundary without an overlap.
	if end := response.GetContinuesUntil(); end != nil {
		decision.ExpiresAt = end.AsTime()
	}
	mayTakeOver := func(candidate *pb.ExplainedGrant) bool {
		reason, chain := candidate.GetReason(), candidate.GetChain()
		return (reason == NotYetValid || reason == ValidityUncertain) && len(chain) > 0 &&
			!chain[0].GetNotBefore().AsTime().After(decision.ExpiresAt) && candidate.GetExpiresAt().AsTime().After(decision.ExpiresAt)
	}
	isFinal = isFinal || decision.ExpiresAt.After(response.GetDecision().GetExpiresAt().AsTime())
	return decision, isFinal && !slices.ContainsFunc(response.GetCandidates(), mayTakeOver)
}

// applyPoll takes a result that effects.polled or effects.explained has asked for.
func (t *sessionTable) applyPoll(result *pollResult, now time.Duration) {
	s, decision, failure := result.session, result.decision, result.failure
	if t.sessions[s.id] != s {
		return
	}
	if result.isExplanation {
		s.isExplaining = false
	} else {
		s.isPolling = false
	}
	switch {
	case failure == nil && decision.Allowed:
		t.applyAllow(result, now)
	case result.isExplanation:
		t.finishEvaluation(s) // The check before it has allowed, and the next one decides.
	case failure == nil && decision.Reason == ValidityUncertain && s.hasAccessAfter(decision.Latest):
		s.nextPollAt = min(s.nextPollAt, result.sentAt+minPollInterval) // One grant can be taking over from another.
		t.scheduleSession(s)
	case failure == nil && decision.Reason == DeniedByRule && s.hasAccessAfter(decision.Latest):
		t.applyRuleDenial(result, now)
	case failure == nil:
		t.denySession(s, decision.Reason, now)
	case isSuspension(failure, s.query):
		t.denySession(s, Revoked, now)
	case failure.Reason == ReasonPermissionDenied:
		t.failSession(s, "the caller may no longer check the access", failure, now)
	default:
		if t.getConfirmedTime(s) < result.sentAt {
			s.pollError = failure
		}
		t.scheduleSession(s)
	}
}

// hasAccessAfter reports whether a replica has found the access to be continuous until after instant.
func (s *session) hasAccessAfter(instant time.Time) bool {
	return s.isExpiryFinal && s.expiresAt.After(instant)
}

// applyRuleDenial repeats a check that a deny rule has denied, because that is also the answer while the decision interval contains
// the boundary between two excepted memberships. The session ends at a denial after that interval, or after minPollInterval.
// A wider interval needs Explain, which shows whether the access is continuous.
func (t *sessionTable) applyRuleDenial(result *pollResult, now time.Duration) {
	s, denial := result.session, result.decision
	if s.ruleDeniedAt <= max(t.getConfirmedTime(s), s.polledAt) {
		s.ruleDeniedAt, s.ruleDenialLatest = now, denial.Latest
		t.startExplanation(s)
	}
	overlap, deadline := s.ruleDenialLatest.Sub(denial.Earliest), s.ruleDeniedAt+minPollInterval
	if overlap < 0 || result.sentAt >= deadline {
		t.denySession(s, DeniedByRule, now)
		return
	}
	s.nextPollAt = min(now+overlap+time.Millisecond, deadline)
	t.scheduleSession(s)
}

func (t *sessionTable) applyAllow(result *pollResult, now time.Duration) {
	s, allow := result.session, result.decision
	t.observeInterval(allow.Earliest, allow.Latest, result.sentAt, now)
	s.polledAt, s.pollError = max(s.polledAt, result.sentAt), nil
	if s.updatedAt <= result.sentAt && (result.isExpiryFinal || !s.isExpiryFinal || allow.ExpiresAt.After(s.expiresAt)) {
		if s.isFollowed && !allow.ExpiresAt.Equal(s.expiresAt) {
			t.repeatRegistration(s) // A stream sends only the changes of its own last update.
		}
		t.setExpiry(s, allow.ExpiresAt, result.isExpiryFinal)
		s.updatedAt = result.sentAt
	}
	confirmedAt, allowEnd := result.sentAt, t.clock.convertTime(allow.ExpiresAt.Add(-t.expiryMargin))
	if allow.ExpiresAt.Before(s.expiresAt) {
		// allow does not show that the longer access still exists, so the lease that it gives ends with it.
		confirmedAt = min(confirmedAt, allowEnd-t.gracePeriod)
	}
	s.confirmedAt = max(s.confirmedAt, confirmedAt)
	endsSoon := allowEnd < now+explanationLead
	if endsSoon && !result.isExplanation {
		t.startExplanation(s)
	}
	if s.isExplaining {
		t.scheduleSession(s)
	} else {
		t.finishEvaluation(s)
	}
	if s.isRefused && now-s.refusedAt >= registrationRetryDelay {
		s.isRefused, t.unregistered[s.id] = false, s
	}
}
