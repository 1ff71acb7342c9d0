package client

import (
	"cmp"
	"container/heap"
	"fmt"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

var errUnconfirmed = newError(ReasonUnreachable, "no replica has answered")

// sessionState is what a sessionTable knows about one session. Its durations are values of readClock.
type sessionState struct {
	id    uint64
	query Query
	// allowedAt, expiresAt and endsAt are cluster times. endsAt is expiresAt less the margin.
	allowedAt, expiresAt, endsAt time.Time
	// isExpiryFinal is true if a replica has found no access beyond expiresAt. A check names only one grant.
	isExpiryFinal bool
	// isStarting is true while the caller waits for the first evaluation. No work runs, so the expiry does not end the session.
	isStarting bool
	// isFollowed is true once the present stream has evaluated the session. That stream's confirmations then cover it.
	isFollowed bool
	// confirmedAt is when a check or an earlier stream last confirmed the session, and updatedAt when its expiry was last set.
	confirmedAt, updatedAt time.Duration

	// isRefused is true from refusedAt, when the present stream refused the registration, until it accepts one.
	isRefused bool
	refusedAt time.Duration
	// isPolling is true during a check, and isExplaining during a call of Explain.
	isPolling, isExplaining bool
	// polledAt is when the last check that allowed was sent.
	polledAt, nextPollAt time.Duration
	// ruleDeniedAt is when the first of the latest consecutive denials by a rule arrived. ruleDenialLatest ends its decision interval.
	ruleDeniedAt     time.Duration
	ruleDenialLatest time.Time
	// pollError is that of the last check.
	pollError *Error

	// wakeAt is no later than the session's end or its next poll.
	wakeAt    time.Duration
	heapIndex int
	// cause is set when the table ends the session.
	cause error
}

// sessionEffects is what the owner of a sessionTable must do.
type sessionEffects struct {
	// ended have left the table with a cause. polled need a check, and explained a call of Explain.
	// evaluated are starting, and have had an answer.
	ended, polled, explained, evaluated []*session
}

// sessionTable is the state machine of a client's sessions. It does no I/O and reads no clock: each method takes the time.
// A session ends at the earlier of its expiry and the end of its lease, which is gracePeriod after its last confirmation.
type sessionTable struct {
	gracePeriod, expiryMargin time.Duration

	clock    clusterClock
	lastID   uint64
	sessions map[uint64]*session
	byWake   wakeHeap
	effects  sessionEffects

	// unregistered and removedIDs are the changes that the present stream has not been sent.
	unregistered map[uint64]*session
	removedIDs   []uint64
	// requestedAt is when the last request was sent, and confirmedAt when the last confirmed one was.
	requestedAt, confirmedAt time.Duration
	// streamError is why there is no stream. While isStreamRefused, all sessions poll.
	streamError     *Error
	isStreamRefused bool
	// isStreamLate is true while confirmedAt is older than maxConfirmationAge. All sessions then poll too.
	isStreamLate       bool
	maxConfirmationAge time.Duration
}

func newSessionTable(gracePeriod, expiryMargin time.Duration) sessionTable {
	return sessionTable{
		gracePeriod: gracePeriod, expiryMargin: expiryMargin, sessions: map[uint64]*session{}, unregistered: map[uint64]*session{},
		maxConfirmationAge: pollInterval,
	}
}

// addSession takes a session with its query and isStarting, and the allow of a check that was sent at sentAt.
func (t *sessionTable) addSession(s *session, allow Decision, sentAt, now time.Duration) {
	t.lastID++
	s.id, s.allowedAt, s.confirmedAt, s.updatedAt, s.nextPollAt = t.lastID, allow.Earliest, sentAt, sentAt, now
	t.setExpiry(s, allow.ExpiresAt, false)
	t.observeInterval(allow.Earliest, allow.Latest, sentAt, now)
	t.sessions[s.id], t.unregistered[s.id], s.wakeAt = s, s, t.getWakeTime(s)
	heap.Push(&t.byWake, s)
}

// finishStart lets the work of a starting session begin. It gets at least half of the remaining time, whatever the margin.
func (t *sessionTable) finishStart(s *session, now time.Duration) {
	if t.sessions[s.id] == s {
		remaining := max(t.clock.convertTime(s.expiresAt)-now, 0)
		s.isStarting, s.endsAt = false, s.expiresAt.Add(-min(t.expiryMargin, remaining/2))
		t.scheduleSession(s)
	}
}

// removeSession does nothing for a session that has left the table.
func (t *sessionTable) removeSession(s *session) {
	if t.sessions[s.id] != s {
		return
	}
	if t.unregistered[s.id] == nil {
		t.removedIDs = append(t.removedIDs, s.id)
	}
	delete(t.sessions, s.id)
	delete(t.unregistered, s.id)
	heap.Remove(&t.byWake, s.heapIndex)
}

// repeatRegistration gives a followed session a new ID, so that the updates for its previous registration have no effect.
func (t *sessionTable) repeatRegistration(s *session) {
	s.confirmedAt, s.isFollowed, t.removedIDs = t.getConfirmedTime(s), false, append(t.removedIDs, s.id)
	delete(t.sessions, s.id)
	t.lastID++
	s.id = t.lastID
	t.sessions[s.id], t.unregistered[s.id] = s, s
}

// endSession adds MetadataExpiresIn to failure. wrap returns the session's cause for the result.
func (t *sessionTable) endSession(s *session, failure *Error, wrap func(*Error) error, now time.Duration) {
	s.cause = wrap(addMetadata(failure, MetadataExpiresIn, (t.clock.convertTime(s.expiresAt) - now).String()))
	t.removeSession(s)
	t.effects.ended = append(t.effects.ended, s)
}

func (t *sessionTable) denySession(s *session, reason Reason, now time.Duration) {
	t.endSession(s, describeDenial(s.query, reason), wrapDenial, now)
}

// failSession ends a session whose access may still hold.
func (t *sessionTable) failSession(s *session, description string, failure *Error, now time.Duration) {
	t.endSession(s, failure, func(cause *Error) error { return fmt.Errorf("%s: %w", description, cause) }, now)
}

// setExpiry never advances the end of a session whose access has been extended.
func (t *sessionTable) setExpiry(s *session, expiresAt time.Time, isFinal bool) {
	if endsAt := expiresAt.Add(-t.expiryMargin); expiresAt.Before(s.expiresAt) || endsAt.After(s.endsAt) {
		s.endsAt = endsAt
	}
	s.expiresAt, s.isExpiryFinal = expiresAt, isFinal
}

func (t *sessionTable) observeInterval(earliest, latest time.Time, sentAt, now time.Duration) {
	if t.clock.observeInterval(earliest, latest, sentAt, now) {
		t.scheduleAllSessions()
	}
}

func (t *sessionTable) hasUnsentChanges() bool {
	return len(t.unregistered) > 0 || len(t.removedIDs) >= model.MaxSessionRegistrationCount
}

// takeRequest returns the next request of the present stream, whose earlier requests must be confirmed.
func (t *sessionTable) takeRequest(now time.Duration) *pb.SessionStreamRequest {
	removedCount := min(len(t.removedIDs), model.MaxSessionRegistrationCount)
	request := &pb.SessionStreamRequest{RemovedIds: t.removedIDs[:removedCount]}
	t.requestedAt, t.removedIDs = now, t.removedIDs[removedCount:]
	byteCount := 0
	for id, s := range t.unregistered {
		if len(request.Registrations) == model.MaxSessionRegistrationCount || byteCount > model.MaxSessionRequestBytes/2 {
			break
		}
		check := &pb.CheckRequest{
			Subject:  s.query.Subject,
			Action:   s.query.Action,
			Resource: s.query.Resource,
			Context:  s.query.Context.ToProto(),
		}
		registration := &pb.SessionRegistration{Id: id, Check: check, AllowedAtUnixNanos: s.allowedAt.UnixNano()}
		request.Registrations, byteCount = append(request.Registrations, registration), byteCount+registration.SizeVT()
		delete(t.unregistered, id)
	}
	return request
}

// applyResponse takes a response of the present stream. The lease runs from the sending of
// the confirmed request, so a delay in a replica, an agent or the network cannot prolong it.
func (t *sessionTable) applyResponse(response *pb.SessionStreamResponse, now time.Duration) {
	if interval := response.GetConfirmation(); interval != nil {
		t.confirmedAt, t.streamError = t.requestedAt, nil
		t.observeInterval(interval.GetEarliest().AsTime(), interval.GetLatest().AsTime(), t.requestedAt, now)
	}
	for _, update := range response.GetUpdates() {
		switch s := t.sessions[update.GetId()]; {
		case s == nil:
		case update.GetError() != nil:
			s.isRefused, s.refusedAt, s.pollError = true, now, convertProtoError(update.GetError())
			t.scheduleSession(s)
		case update.GetReason() != Allowed:
			t.denySession(s, update.GetReason(), now)
		default:
			s.isFollowed, s.isRefused, s.updatedAt, s.pollError, t.isStreamRefused = true, false, now, nil, false
			t.setExpiry(s, time.Unix(0, update.GetExpiresAtUnixNanos()), true)
			t.finishEvaluation(s)
		}
	}
}

func (t *sessionTable) finishEvaluation(s *session) {
	if t.scheduleSession(s); s.isStarting {
		t.effects.evaluated = append(t.effects.evaluated, s)
	}
}

// resetStream records that the present stream has ended, or that none could be opened. Each session keeps its expiry and its lease.
// isRefused is true if a replica that may still decide checks has refused the stream.
func (t *sessionTable) resetStream(failure *Error, isRefused bool, now time.Duration) {
	t.streamError, t.isStreamRefused, t.removedIDs = failure, isRefused, nil
	for id, s := range t.sessions {
		s.confirmedAt = t.getConfirmedTime(s)
		s.isFollowed, s.isRefused, t.unregistered[id] = false, false, s
		if isSuspension(failure, s.query) {
			t.denySession(s, Revoked, now)
		}
	}
	t.scheduleAllSessions()
}

// isSuspension reports whether the subject of query is a caller that is suspended. That has ended all its grants, and it can no longer ask.
func isSuspension(failure *Error, query Query) bool {
	return failure.Metadata[apierror.MetadataSuspendedSubject] == query.Subject
}

// advanceTime ends or polls each session that is due.
func (t *sessionTable) advanceTime(now time.Duration) {
	wasLate := t.isStreamLate
	if t.isStreamLate = now-t.confirmedAt >= t.maxConfirmationAge; t.isStreamLate && !wasLate {
		t.scheduleAllSessions()
	}
	for len(t.byWake) > 0 && t.byWake[0].wakeAt <= now {
		switch s := t.byWake[0]; {
		case now >= t.getDeadline(s) && s.isExpiryFinal:
			t.denySession(s, Expired, now)
		case now >= t.getDeadline(s):
			t.failSession(s, "the access expires", newError(ReasonDecisionPending, "no replica has shown whether another grant takes over"), now)
		case now >= t.getLeaseEnd(s):
			description := fmt.Sprintf("access is unconfirmed after the grace period of %s", t.gracePeriod)
			t.failSession(s, description, cmp.Or(s.pollError, t.streamError, errUnconfirmed), now)
		case now >= t.getPollTime(s):
			t.startPoll(s, now)
		default:
			t.scheduleSession(s)
		}
	}
}
