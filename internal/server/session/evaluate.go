package session

import (
	"context"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/state/index"
)

const (
	// sliceSessionCount sessions share a snapshot of the check index and a response.
	sliceSessionCount = 128
	// sliceTimeout limits how long a slice waits for processors. The check index keeps its version for longer.
	sliceTimeout = 10 * time.Second
	// A truncated search is repeated after the access that it found, divided by truncatedSearchDivisor.
	truncatedSearchDivisor = 8
)

var (
	errSliceTimeout = apierror.New(apierror.Overloaded,
		"the caller's sessions were not evaluated in its share of the processors within the limit of %s", sliceTimeout)
	errSnapshotOutdated = apierror.New(apierror.Lagging, "the check index discarded a version during the evaluation of sessions")
)

// sliceMeter makes each part of an expensive search a long step of its caller.
type sliceMeter struct {
	ctx       context.Context
	admission *admission.Request
	// partCount counts the parts that the present session's search has completed.
	partCount int
	failure   *apierror.Error
}

// CountSteps implements index.StepCounter.
func (m *sliceMeter) CountSteps(int) {
	if m.partCount++; m.failure == nil {
		m.failure = m.admission.ContinueLongStep(m.ctx, m.partCount > 1)
	}
}

// sendNextSlice evaluates the next queued sessions. It sends refusals, their updates and any confirmation that is due.
func (s *stream) sendNextSlice(ctx context.Context, refusals []*pb.SessionUpdate) error {
	taken, takenCount := s.follower.dependents.takeSessions(&s.queue)
	response := &pb.SessionStreamResponse{Updates: refusals}
	if len(taken) > 0 {
		if failure := s.evaluateSessions(ctx, taken, response); failure != nil {
			return failure
		}
	}
	if s.current != nil && s.current.proof == nil && takenCount >= s.current.endCount {
		response.Confirmation, s.current = s.interval.ToProto(), nil
	}
	if len(response.Updates) == 0 && response.Confirmation == nil {
		return nil
	}
	return s.transport.Send(response)
}

// evaluateSessions adds an update to response for each session whose result has changed.
func (s *stream) evaluateSessions(ctx context.Context, sessions []*session, response *pb.SessionStreamResponse) *apierror.Error {
	// This version follows takeSessions, so it has the changes that queued the sessions.
	// It keeps all later versions in memory, so it must not be held while sending.
	latest := s.follower.latest.Load()
	if _, failure := s.authorizeCaller(ctx, latest.Summary.Access); failure != nil {
		return failure
	}
	ctx, cancel := context.WithTimeoutCause(ctx, sliceTimeout, errSliceTimeout)
	defer cancel()
	meter := &sliceMeter{ctx: ctx, admission: s.admission, failure: s.admission.StartLongStep(ctx)}
	defer s.admission.EndStep()
	snapshot := latest.Machine.GetIndex().NewMetered(meter).OpenSnapshot(latest.Summary.GetHorizon(), model.Interval{})
	defer snapshot.Close()
	for _, evaluated := range sessions {
		if meter.partCount = 0; meter.failure != nil {
			break
		}
		if update := s.evaluateSession(snapshot, evaluated, latest); update != nil {
			response.Updates = append(response.Updates, update)
		}
	}
	if snapshot.IsOutdated() {
		return errSnapshotOutdated
	}
	return meter.failure
}

// evaluateSession returns nil if the session's last update still holds.
func (s *stream) evaluateSession(snapshot *index.Snapshot, evaluated *session, latest *version) *pb.SessionUpdate {
	start := max(evaluated.allowedAt, s.interval.Earliest, latest.Summary.Floor)
	access := snapshot.FindContinuousAccess(evaluated.query, start)
	if access.Reason != pb.Reason_ALLOWED {
		s.removeSession(evaluated)
		return &pb.SessionUpdate{Id: evaluated.id, Reason: access.Reason}
	}
	s.follower.dependents.setKeys(evaluated, listKeys(snapshot, evaluated.query, &access), latest)
	if delete(s.truncated, evaluated); access.IsTruncated {
		s.truncated[evaluated] = start + (access.ExpiresAt-start)/truncatedSearchDivisor
	}
	if evaluated.allowedAt = start; access.ExpiresAt == evaluated.expiresAt {
		return nil
	}
	evaluated.expiresAt = access.ExpiresAt
	return &pb.SessionUpdate{Id: evaluated.id, Reason: pb.Reason_ALLOWED, ExpiresAtUnixNanos: int64(access.ExpiresAt)}
}
