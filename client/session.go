package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"
)

const (
	// monitorDelay is the age at which a session joins the monitor. A shorter one costs no request, except near an expiry.
	monitorDelay = 200 * time.Millisecond
	// explainDuration is the time that a running session is given to find a grant that outlasts the one that a check names.
	explainDuration = 500 * time.Millisecond
)

// ErrDenied matches the error or cause of a session that a check denies or whose grant is about
// to expire. [AsError] returns its Reason, which is the name of a [Reason], such as "REVOKED".
var ErrDenied = errors.New("access denied")

// MetadataExpiresIn is a key of Error.Metadata in the cause of a session that ends before
// its expiry. The value is a lower bound on the remaining time, for [time.ParseDuration].
const MetadataExpiresIn = "expires_in"

// StartSession checks query. If the check allows, it returns a child of ctx that is canceled
// once a check would no longer allow:
//
//   - Config.SessionExpiryMargin before the last allowing grant or membership expires;
//   - within a second of any other change that ends the access;
//   - once the cluster has not confirmed the access for Config.SessionGracePeriod.
//
// The error, and later [context.Cause], matches [ErrDenied] unless the cluster could not decide.
// Call cancel when the work is done.
//
// If the grant that the check names expires within the grace period, StartSession also waits
// for an Explain call, so that a stall after the start cannot hide a longer grant.
//
// The sessions of a client share one watch, and are checked again only after a change that can end
// them and before an expiry. While there is no current watch, as for a caller without a role, they poll.
func (c *Client) StartSession(ctx context.Context, query Query) (session context.Context, cancel context.CancelFunc, err error) {
	sentAt := time.Now()
	decision, err := c.Check(ctx, query)
	if err != nil {
		return nil, nil, err
	}
	if !decision.Allowed {
		return nil, nil, newDenial(query, decision.Reason)
	}
	session, cancel = c.startAllowedSession(ctx, query, decision, sentAt, min(c.config.SessionGracePeriod, maxExpiryLead))
	if cause := context.Cause(session); ctx.Err() == nil && cause != nil && !errors.Is(cause, ErrDenied) {
		cancel()
		return nil, nil, cause
	}
	return session, cancel, nil
}

// ContinueSession is [Client.StartSession] for a caller that has made the first check itself.
// sentAt is a result of [time.Now] from before that check.
//
// It blocks only if decision expires within Config.SessionExpiryMargin plus 500 ms. It then
// waits for one Explain call, which shows whether another grant or membership takes over,
// and for another check if that call has failed and decision has expired.
// For a later expiry within the grace period it makes that call in the background, up to 32 times a second.
func (c *Client) ContinueSession(
	ctx context.Context,
	query Query,
	decision Decision,
	sentAt time.Time,
) (context.Context, context.CancelFunc) {
	return c.startAllowedSession(ctx, query, decision, sentAt, explainDuration)
}

// startAllowedSession waits for an Explain call if decision expires within Config.SessionExpiryMargin plus explainLead.
func (c *Client) startAllowedSession(ctx context.Context, query Query, decision Decision, sentAt time.Time, explainLead time.Duration,
) (context.Context, context.CancelFunc) {
	s := &session{client: c, query: query}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	if !decision.Allowed {
		s.cancel(newDenial(query, decision.Reason))
		return s.ctx, func() {}
	}
	s.allow = allow{Decision: decision, sentAt: convertToClock(sentAt)}
	if lead := s.allow.getExpiry() - readClock() - c.config.SessionExpiryMargin; lead < explainLead {
		var timeout <-chan time.Time
		if lead >= explainDuration {
			timeout = time.After(lead / 4) // The known grant must remain usable if Explain is slow.
		}
		s.waitForLatestAllow(timeout)
	} else if lead < min(c.config.SessionGracePeriod, maxExpiryLead) && c.sessions.admitPrefetch(readClock()) {
		s.prefetch = c.requestLatestAllow(query)
	}
	if !s.isExplained && s.allow.getExpiry() <= readClock() {
		if err := s.replaceExpiredAllow(); err != nil {
			s.cancel(err)
			return s.ctx, func() {}
		}
	}
	remaining := s.allow.getExpiry() - readClock()
	if remaining <= 0 {
		s.endBeforeExpiry()
		return s.ctx, func() {}
	}
	// A short request must still work in a grant's last moments.
	s.deadline = s.allow.getExpiry() - min(c.config.SessionExpiryMargin, remaining/2)
	timer := time.AfterFunc(min(monitorDelay, remaining/16), s.joinMonitor)
	return s.ctx, func() {
		timer.Stop()
		s.cancel(nil)
	}
}

// replaceExpiredAllow checks a session that is not monitored yet. The check no longer names the expired grant.
func (s *session) replaceExpiredAllow() error {
	sentAt := readClock()
	decision, err := s.client.Check(s.ctx, s.query)
	if err != nil {
		return err
	}
	if !decision.Allowed {
		return newDenial(s.query, decision.Reason)
	}
	s.allow = allow{Decision: decision, sentAt: sentAt}
	return nil
}

func newDenial(query Query, reason Reason) error {
	message := fmt.Sprintf("%q may not perform %q on %q", query.Subject, query.Action, query.Resource)
	return fmt.Errorf("%w: %w", ErrDenied, &Error{Code: codes.PermissionDenied, Reason: reason.String(), Message: message})
}

// allow is a decision that was requested at sentAt. It relates the cluster's time to readClock.
type allow struct {
	Decision
	sentAt time.Duration
	// minDelay is a lower bound on the time from sentAt to the decision.
	minDelay time.Duration
}

// inheritClock keeps the relation of an earlier allow that was answered faster, unless readClock has stood still since.
func (a *allow) inheritClock(earlier *allow, now time.Duration) {
	if earlier.Allowed && earlier.toClock(a.Earliest) <= now {
		a.minDelay = max(0, earlier.toClock(a.Latest)-a.sentAt)
	}
}

// toClock returns a lower bound on readClock at clusterTime, if that clock is at most 1,000 ppm slow.
func (a *allow) toClock(clusterTime time.Time) time.Duration {
	const maxOffset = 100 * 365 * 24 * time.Hour // Sub saturates, so the sum could overflow.
	offset := min(clusterTime.Sub(a.Latest), maxOffset)
	return a.sentAt + a.minDelay + offset - offset/1000
}

func (a *allow) getExpiry() time.Duration { return a.toClock(a.ExpiresAt) }

// session is an allowed query whose context ends with the allow.
type session struct {
	client *Client
	query  Query
	ctx    context.Context
	cancel context.CancelCauseFunc
	// prefetch, unless nil, delivers the result of an Explain call that began with the session.
	prefetch <-chan singleflight.Result

	// Once the session runs, sessionMonitor.mutex guards the fields below.
	allow allow
	// expiryTimer ends the session at deadline.
	deadline    time.Duration
	expiryTimer *time.Timer
	recheckState
}

func (s *session) endBeforeExpiry() {
	s.client.sessions.mutex.Lock()
	defer s.client.sessions.mutex.Unlock()
	s.cancelAtDeadline()
}

// handleExpiryTimer ends the session, unless its deadline was extended while the timer's goroutine waited for the mutex.
func (s *session) handleExpiryTimer() {
	s.client.sessions.mutex.Lock()
	defer s.client.sessions.mutex.Unlock()
	if remaining := s.deadline - readClock(); remaining > 0 && s.ctx.Err() == nil {
		s.expiryTimer.Reset(remaining)
	} else {
		s.cancelAtDeadline()
	}
}

// cancelAtDeadline requires sessionMonitor.mutex.
func (s *session) cancelAtDeadline() {
	if s.isExplained {
		s.denyAccess(Expired)
	} else {
		s.cancelWithExpiry(newError(ReasonDecisionPending, "the access expires, and no Explain call has shown whether another grant takes over"))
	}
}

// denyAccess requires sessionMonitor.mutex.
func (s *session) denyAccess(reason Reason) { s.cancelWithExpiry(newDenial(s.query, reason)) }

// cancelWithExpiry adds MetadataExpiresIn to cause. It requires sessionMonitor.mutex.
func (s *session) cancelWithExpiry(cause error) {
	remaining := s.allow.getExpiry() - readClock()
	AsError(cause).Metadata = map[string]string{MetadataExpiresIn: remaining.String()}
	s.cancel(cause)
}

// getAllowDeadline returns the deadline by s.allow alone. s.deadline is later while an earlier, longer allow may still hold.
func (s *session) getAllowDeadline() time.Duration { return min(s.deadline, s.allow.getExpiry()) }

// needsLatestAllow reports whether the session must find the allowing grant that expires last.
func (s *session) needsLatestAllow(now time.Duration) bool {
	return s.getAllowDeadline()-now <= maxExpiryLead || s.getAllowDeadline() < s.deadline
}

// joinMonitor has the session monitored until it ends.
func (s *session) joinMonitor() {
	s.expiryTimer = time.AfterFunc(time.Hour, s.handleExpiryTimer)
	s.expiryTimer.Reset(s.deadline - readClock()) // handleExpiryTimer reads s.expiryTimer.
	s.client.sessions.addSession(s)
	if s.prefetch != nil {
		go s.receivePrefetchedAllow()
	}
	// A session has a second to fail over, which leaves no time for a handshake.
	s.client.router.requireStandbys()
	unregister := context.AfterFunc(s.client.lifetime, func() { s.cancel(errClosed) })
	context.AfterFunc(s.ctx, func() {
		unregister()
		s.client.sessions.enqueueUpdate(func() {
			s.client.sessions.removeSession(s)
			s.expiryTimer.Stop()
		})
	})
}
