package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
)

const (
	// registrationDelay is the age at which a continued session is registered. A shorter one costs no request, except near an expiry.
	registrationDelay = 200 * time.Millisecond
	// minRegistrationLead is the time that a running session needs to learn of a grant that outlasts the one that its check names.
	minRegistrationLead = 500 * time.Millisecond
	// maxRegistrationLead replaces a longer grace period in deciding whether an expiry is near.
	maxRegistrationLead = 8 * time.Second
)

// ErrDenied matches the error or cause of a session that a check denies or whose grant is about
// to expire. [AsError] returns its Reason, which is the name of a [Reason], such as "REVOKED".
var ErrDenied = errors.New("access denied")

// MetadataExpiresIn is a key of Error.Metadata in the cause of a session that ends before
// its expiry. The value is a lower bound on the remaining time, for [time.ParseDuration].
const MetadataExpiresIn = "expires_in"

// session is an allowed query whose context ends with the access.
type session struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// evaluations gets an element when a starting session has had an answer.
	evaluations chan struct{}

	// sessionMonitor.mutex guards the remaining fields. unregister stops the removal that follows the end of ctx.
	unregister func() bool
	sessionState
}

// sessionContext is the context of a session for its caller.
type sessionContext struct {
	context.Context
	monitor *sessionMonitor
	// register is nil unless the registration is delayed until registerAt. Only its first call has an effect.
	register   func()
	registerAt time.Duration
}

// Err first ends the sessions that are due, because the caller can run before the monitor's timer after a stall of the process.
// Done must not do so: the cancellation of a nested session calls it with the monitor's mutex.
func (c *sessionContext) Err() error {
	if err := c.Context.Err(); err != nil {
		return err
	}
	now := readClock()
	if c.register != nil && now >= c.registerAt {
		c.register()
	}
	if now >= time.Duration(c.monitor.dueAt.Load()) {
		c.monitor.advanceTime()
	}
	return c.Context.Err()
}

// StartSession checks query. If the check allows, it returns a child of ctx that is canceled
// once a check would no longer allow:
//
//   - Config.SessionExpiryMargin before the last allowing grant or membership expires;
//   - within a second of any other change that ends the access;
//   - once the cluster has not confirmed the access for Config.SessionGracePeriod.
//
// The error, and later [context.Cause], matches [ErrDenied] unless the cluster could not decide.
// Call cancel when the work is done. Query.Quorum applies to the first check.
//
// The sessions of a client are registered on one stream, on which a replica sends each new expiry and each end.
// If the grant that the check names expires within the grace period, StartSession also waits
// for that replica's first answer, so that an outage after the start cannot hide a longer grant.
func (c *Client) StartSession(ctx context.Context, query Query) (session context.Context, cancel context.CancelFunc, err error) {
	sentAt := readClock()
	decision, err := c.Check(ctx, query)
	if err != nil {
		return nil, nil, err
	}
	if !decision.Allowed {
		return nil, nil, wrapDenial(describeDenial(query, decision.Reason))
	}
	s := newSession(ctx, query)
	c.registerSession(s, decision, sentAt, c.getNearExpiryLead())
	if cause := context.Cause(s.ctx); ctx.Err() == nil && cause != nil && !errors.Is(cause, ErrDenied) {
		return nil, nil, cause
	}
	return &sessionContext{Context: s.ctx, monitor: c.sessions}, func() { s.cancel(nil) }, nil
}

// ContinueSession is [Client.StartSession] for a caller that has made the first check itself.
// sentAt is a result of [time.Now] from before that check.
//
// It registers the session after 200 ms, or at once if decision expires within the grace period. It blocks only
// if decision expires within Config.SessionExpiryMargin plus 500 ms, and then waits up to
// Config.CheckTimeout for a replica to show whether another grant or membership takes over.
func (c *Client) ContinueSession(
	ctx context.Context,
	query Query,
	decision Decision,
	sentAt time.Time,
) (context.Context, context.CancelFunc) {
	s, checkedAt := newSession(ctx, query), convertToClock(sentAt)
	switch invalid := query.validateEncoding(); {
	case !decision.Allowed:
		s.cancel(wrapDenial(describeDenial(query, decision.Reason)))
	case invalid != nil:
		s.cancel(invalid) // It would end the stream of all sessions.
	case c.getExpiryLead(decision, checkedAt) < c.getNearExpiryLead():
		c.registerSession(s, decision, checkedAt, minRegistrationLead)
	default:
		register := sync.OnceFunc(func() { c.sessions.addSession(s, decision, checkedAt) })
		timer := time.AfterFunc(registrationDelay, register)
		return &sessionContext{Context: s.ctx, monitor: c.sessions, register: register, registerAt: readClock() + registrationDelay}, func() {
			timer.Stop()
			s.cancel(nil)
		}
	}
	return &sessionContext{Context: s.ctx, monitor: c.sessions}, func() { s.cancel(nil) }
}

func newSession(ctx context.Context, query Query) *session {
	s := &session{sessionState: sessionState{query: query}}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	return s
}

func (c *Client) getNearExpiryLead() time.Duration {
	return min(c.config.SessionGracePeriod, maxRegistrationLead)
}

// getExpiryLead returns how long a session can run on allow alone, whose check was sent at sentAt.
func (c *Client) getExpiryLead(allow Decision, sentAt time.Duration) time.Duration {
	clock := clockObservation{sentAt: sentAt, latest: allow.Latest}
	return clock.convertTime(allow.ExpiresAt) - readClock() - c.config.SessionExpiryMargin
}

// registerSession waits for the first evaluation of s if it can run for less than minLead on allow alone.
func (c *Client) registerSession(s *session, allow Decision, sentAt, minLead time.Duration) {
	m, lead := c.sessions, c.getExpiryLead(allow, sentAt)
	if lead >= minLead {
		m.addSession(s, allow, sentAt)
		return
	}
	timeout := c.config.CheckTimeout
	if lead >= minRegistrationLead {
		timeout = lead / 4 // The known grant must remain usable if the answer is slow.
	}
	s.isStarting, s.evaluations = true, make(chan struct{}, 1)
	m.addSession(s, allow, sentAt)
	select {
	case <-s.evaluations:
	case <-time.After(timeout):
	case <-s.ctx.Done():
	}
	m.updateTable(func(now time.Duration) { m.table.finishStart(s, now) })
}

func describeDenial(query Query, reason Reason) *Error {
	message := fmt.Sprintf("%q may not perform %q on %q", query.Subject, query.Action, query.Resource)
	return &Error{Code: codes.PermissionDenied, Reason: reason.String(), Message: message}
}

func wrapDenial(denial *Error) error { return fmt.Errorf("%w: %w", ErrDenied, denial) }

// addMetadata returns a copy of failure with one more entry of Metadata.
func addMetadata(failure *Error, key, value string) *Error {
	extended := *failure
	extended.Metadata = map[string]string{key: value}
	maps.Copy(extended.Metadata, failure.Metadata)
	return &extended
}
