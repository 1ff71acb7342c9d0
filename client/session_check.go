package client

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	// maxUnconfirmedDuration is how long a session relies on a silent watch before it checks by itself.
	maxUnconfirmedDuration = 600 * time.Millisecond
	// minRecheckInterval bounds the rate of a session's checks, whatever the rate of changes or errors.
	minRecheckInterval = 250 * time.Millisecond
	// A session looks for a later expiry at maxExpiryLead before its deadline, then
	// at a quarter of each previous lead, down to minExpiryLead.
	maxExpiryLead = 8 * time.Second
	minExpiryLead = 125 * time.Millisecond
	// maxSessionExplainCount bounds the concurrent Explain calls of all sessions.
	maxSessionExplainCount = 128
	// maxPrefetchCount bounds the Explain calls in each budgetWindow that new sessions start without waiting for them.
	maxPrefetchCount = 32
)

var errUnconfirmed = newError(ReasonUnreachable, "no replica has answered")

// recheckState decides when a session is checked again.
type recheckState struct {
	// confirmedAt is when the session was last known to be allowed.
	confirmedAt time.Duration
	// impact is the highest impact of the changes since checkedAt, when the last check began.
	impact                   model.Impact
	checkedAt                time.Duration
	isChecking, isExplaining bool
	// isExplained is true once an Explain call was answered near the expiry of allow. Until then a longer grant can allow.
	isExplained bool
	// explainedExpiry is the latest expiry that was known at that answer.
	explainedExpiry time.Time
	// impactClearedAt is the latest checkedAt of a check that followed a change.
	impactClearedAt time.Duration
	// retainedGrantID is the grant that the deadline relies on while it exceeds the expiry of allow.
	retainedGrantID string
	// revokedGrantID is the grant whose revoke the watch delivered at revokedAt. That of the deadline's grant is not overwritten.
	revokedGrantID string
	revokedAt      time.Duration
	// checkError is that of the last check.
	checkError *Error
	// expiryCheckAt is the time of the next search for a later expiry.
	expiryCheckAt time.Duration
	// origin is that of the present or an earlier allowing grant.
	origin origin
}

func (s *session) recordChange(change *pb.Change) {
	impact := model.GetImpact(change, model.Query{Subject: s.query.Subject, Action: s.query.Action, Resource: s.query.Resource})
	if impact == model.EndsDelegatedAllow && slices.Contains(s.origin.delegators, change.GetSubject()) {
		impact = model.EndsAnyAllow
	}
	s.impact = max(s.impact, impact)
	if impact == model.EndsAnyAllow && change.GetKind() == pb.Change_GRANT_REVOKED && !s.isRevoked(s.getDeadlineGrantID()) {
		s.revokedGrantID, s.revokedAt = change.GetGrantId(), readClock()
	}
}

// isRevoked reports whether grantID is known to be revoked. A change that only may have ended it does not count.
func (s *session) isRevoked(grantID string) bool { return grantID != "" && grantID == s.revokedGrantID }

// getDeadlineGrantID returns the grant that s.deadline relies on, or "" if it relies on several.
func (s *session) getDeadlineGrantID() string {
	if s.getAllowDeadline() < s.deadline {
		return s.retainedGrantID
	}
	return s.allow.GrantID
}

// isAffected reports whether a change since the last check can have ended the session.
func (s *session) isAffected() bool {
	knowsDelegators := s.origin.isComplete && s.origin.grantID == s.allow.GrantID
	return s.impact == model.EndsAnyAllow || s.impact == model.EndsDelegatedAllow && !knowsDelegators
}

// advanceState starts a check if one is due, and enforces the grace period. The monitor has seen all changes before watchedAt.
func (s *session) advanceState(now, watchedAt time.Duration) {
	if !s.isChecking && !s.isAffected() {
		s.confirmedAt = max(s.confirmedAt, watchedAt)
	}
	isDue := (s.isAffected() || now-s.confirmedAt >= maxUnconfirmedDuration) && now-s.checkedAt >= minRecheckInterval
	switch gracePeriod := s.client.config.SessionGracePeriod; {
	case now-s.confirmedAt >= gracePeriod:
		s.cancel(fmt.Errorf("access is unconfirmed after the grace period of %s: %w", gracePeriod, cmp.Or(s.checkError, errUnconfirmed)))
	case now >= s.deadline && s.expiryTimer != nil:
		s.expiryTimer.Reset(0) // A timer does not count a suspension of the machine.
	case !s.isChecking && (isDue || now >= s.expiryCheckAt):
		go s.repeatCheck(s.impact)
		s.isChecking, s.checkedAt = true, now
		if s.impact != model.EndsNoAllow {
			s.impact, s.impactClearedAt = model.EndsNoAllow, now
		}
	}
}

// scheduleExpiryCheck selects the longest lead that is still ahead.
func (s *session) scheduleExpiryCheck(now time.Duration) {
	deadline := s.getAllowDeadline()
	s.expiryCheckAt = deadline + maxExpiryLead
	if deadline < s.deadline {
		s.expiryCheckAt = max(deadline, now+minExpiryLead)
	}
	for lead := minExpiryLead; lead <= maxExpiryLead && deadline-lead > now; lead *= 4 {
		s.expiryCheckAt = deadline - lead
	}
}

// repeatCheck decides the session again after changes of the given impact.
func (s *session) repeatCheck(impact model.Impact) {
	sentAt := readClock()
	decision, err := s.client.Check(s.ctx, s.query)
	if err == nil && !decision.Allowed {
		s.client.sessions.enqueueUpdate(func() { s.denyAccess(decision.Reason) })
		return
	}
	s.client.sessions.enqueueUpdate(func() { s.finishCheck(allow{Decision: decision, sentAt: sentAt}, err, impact) })
}

// finishCheck records a result of repeatCheck other than a denial.
func (s *session) finishCheck(result allow, err error, impact model.Impact) {
	s.isChecking, s.checkError = false, AsError(err)
	if err != nil {
		// A suspension ends all grants of its subject, which can then no longer ask.
		if s.checkError.Metadata[apierror.MetadataSuspendedSubject] == s.query.Subject {
			s.denyAccess(Revoked)
		}
		s.impact = model.EndsAnyAllow
		s.scheduleExpiryCheck(readClock())
		return
	}
	graceEnd := s.confirmedAt + s.client.config.SessionGracePeriod
	s.retainedGrantID = s.getDeadlineGrantID()
	if s.isRevoked(s.retainedGrantID) {
		graceEnd = min(graceEnd, s.revokedAt+explainDuration)
	}
	s.confirmedAt = result.sentAt
	s.client.sessions.latestAllow = result
	previousDeadline := s.deadline
	// A check names the oldest allowing grant, which can be about to expire after another has
	// taken over. Until Explain has found that one again or refuted it, it has the grace period of any unconfirmed access.
	s.adoptAllow(result, max(graceEnd, result.sentAt+explainDuration))
	// An Explain no longer accounts for the deadline after an extension, or if the deadline falls short of the explained expiry.
	if result.ExpiresAt.After(s.explainedExpiry) || result.ExpiresAt.Before(s.explainedExpiry) && s.deadline < previousDeadline {
		s.isExplained = false
	}
	needsOrigin := impact == model.EndsDelegatedAllow && result.GrantID != s.origin.grantID
	if !s.isExplaining && (needsOrigin || s.needsLatestAllow(result.sentAt)) {
		s.isExplaining = true
		go s.explainCheck()
	}
}

// adoptAllow sets the deadline from the expiry of next, but does not advance it to before minDeadline.
func (s *session) adoptAllow(next allow, minDeadline time.Duration) {
	if s.ctx.Err() != nil {
		return
	}
	now := readClock()
	next.inheritClock(&s.allow, now)
	s.allow = next
	s.deadline = max(next.getExpiry()-s.client.config.SessionExpiryMargin, min(s.deadline, minDeadline))
	s.expiryTimer.Reset(s.deadline - now)
	s.scheduleExpiryCheck(now)
}
