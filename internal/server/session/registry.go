package session

import (
	"cmp"
	"context"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/state/access"
)

const (
	// streamBytes is the memory of a stream without sessions, with its stacks and its transport's state.
	streamBytes = 24 << 10
	// sessionBytes is the memory of a registered session, without the text of its query.
	sessionBytes = 1 << 10
)

var errForeignSubject = apierror.NewForField(apierror.PermissionDenied, "subject", "a session of another subject requires the checker role")

// session is one registered query.
type session struct {
	id    uint64
	query model.Query
	// isForeign is true if the query needs the checker role.
	isForeign bool
	// allowedAt is a time that has passed, from which the next evaluation starts at the earliest.
	allowedAt model.Time
	// expiresAt is that of the last update, or 0 before the first.
	expiresAt model.Time

	// dependents.mutex guards the remaining fields.
	queue        *workQueue
	queuedImpact impact
	isUrgent     bool
	links        []link
}

func (s *session) getByteCount() int {
	return sessionBytes + s.query.GetTextBytes()
}

// registry holds the sessions of one stream.
type registry struct {
	sessions map[uint64]*session
	// truncated has the time of the next evaluation for each session whose search ended at its limit.
	truncated map[*session]model.Time
	byteCount int
	// permission covers every session of another subject than the caller.
	permission access.Permission
}

// listDueSessions returns the truncated sessions whose next evaluation is due at now.
func (r *registry) listDueSessions(now model.Time) (due []*session) {
	for truncated, dueAt := range r.truncated {
		if dueAt <= now {
			due = append(due, truncated)
		}
	}
	return due
}

// callerRights says which sessions a caller may have.
type callerRights struct {
	subject       string
	otherSubjects access.Permission
}

// authorizeSession returns the refusal for a session with query, whose subject is not the caller.
func (r *callerRights) authorizeSession(query *model.Query) *apierror.Error {
	switch {
	case r.otherSubjects.IsEmpty():
		return errForeignSubject
	case !r.otherSubjects.CoversResources(query):
		return access.ErrOutsideScopes
	default:
		return nil
	}
}

// authorizeCaller judges the caller as a check does. It fails if the
// caller's credential has ended, or if it has lost the role or the scope that one of its sessions needs.
func (s *stream) authorizeCaller(ctx context.Context, policy *access.Policy) (rights callerRights, _ *apierror.Error) {
	caller, failure := s.credentials.IdentifyCaller(ctx)
	if failure == nil {
		failure = policy.Authenticate(caller, s.interval)
		rights = callerRights{
			subject:       caller.GetSubject(),
			otherSubjects: policy.ResolvePermission(caller, access.CheckAnySubject),
		}
	}
	if failure != nil || rights.otherSubjects.IsEqual(&s.permission) {
		return rights, failure
	}
	for _, registered := range s.sessions {
		if registered.isForeign {
			failure = cmp.Or(failure, rights.authorizeSession(&registered.query))
		}
	}
	if failure == nil {
		s.permission = rights.otherSubjects
	}
	return rights, failure
}

// changeSessions returns the sessions that request adds, and an update for each registration that is refused.
func (s *stream) changeSessions(ctx context.Context, request *pb.SessionStreamRequest, rights callerRights,
) (added []*session, refusals []*pb.SessionUpdate, failure *apierror.Error) {
	if len(request.GetRegistrations()) > 0 || len(request.GetRemovedIds()) > 0 {
		if failure := s.admission.StartLongStep(ctx); failure != nil {
			return nil, nil, failure
		}
		defer s.admission.EndStep()
	}
	for _, id := range request.GetRemovedIds() {
		if removed := s.sessions[id]; removed != nil {
			s.removeSession(removed)
		}
	}
	memoryError := s.chargeMemory()
	for _, registration := range request.GetRegistrations() {
		if s.sessions[registration.GetId()] != nil {
			return nil, nil, apierror.NewInvalid("id", "%d is already registered on this stream", registration.GetId())
		}
		created, refusal := s.newSession(registration, rights)
		if refusal == nil && memoryError == nil {
			memoryError = s.admission.AddMemory(created.getByteCount())
		}
		if refusal = cmp.Or(refusal, memoryError); refusal != nil {
			refusals = append(refusals, &pb.SessionUpdate{Id: registration.GetId(), Error: refusal.ToProto()})
			continue
		}
		s.sessions[created.id], added = created, append(added, created)
		s.countSession(created, 1)
	}
	// Registered sessions stay when the caller's share shrinks. A stream without any is refused.
	if memoryError != nil && s.chargeMemory() != nil && len(s.sessions) == 0 {
		return nil, nil, memoryError
	}
	return added, refusals, nil
}

// chargeMemory replaces the caller's charge by that of the registered sessions.
func (s *stream) chargeMemory() *apierror.Error {
	s.admission.ReleaseMemory()
	return s.admission.AddMemory(streamBytes + s.byteCount)
}

func (s *stream) newSession(registration *pb.SessionRegistration, rights callerRights) (*session, *apierror.Error) {
	check := codec.NewCheck(registration.GetCheck())
	isForeign := !access.IsOwnQuery(rights.subject, &check.Query)
	switch {
	case check.Err != nil:
		return nil, check.Err
	case check.Quorum:
		return nil, apierror.NewInvalid("consistency", "CONSISTENCY_QUORUM applies only to checks; expected none")
	case isForeign && rights.authorizeSession(&check.Query) != nil:
		return nil, rights.authorizeSession(&check.Query)
	}
	allowedAt := min(model.Time(registration.GetAllowedAtUnixNanos()), s.interval.Latest)
	return &session{id: registration.GetId(), query: check.Query, isForeign: isForeign, allowedAt: allowedAt, queue: &s.queue}, nil
}

func (s *stream) removeSession(removed *session) {
	s.follower.dependents.removeSession(removed)
	delete(s.sessions, removed.id)
	delete(s.truncated, removed)
	s.countSession(removed, -1)
}

func (s *stream) removeAllSessions() {
	for _, removed := range s.sessions {
		s.removeSession(removed)
	}
}

// countSession takes a sign of 1 for an added session, and -1 for a removed one.
func (s *stream) countSession(counted *session, sign int) {
	s.follower.hub.sessionCount.Add(int64(sign))
	s.byteCount += sign * counted.getByteCount()
}
