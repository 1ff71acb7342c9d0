package client_test

import (
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// fakeAccess is the grants that allow every query of a fakeCluster's sessions.
type fakeAccess struct {
	// expiries lists the grants from the oldest. A check names the first that has not expired.
	expiries atomic.Pointer[[]time.Time]
	// clockOffset is added to the cluster's time, as after a freeze of the client's machine.
	clockOffset atomic.Int64
	// coveredStep is added to the upper bound of a confirmation, as after a step ahead of the witnesses.
	coveredStep atomic.Int64
	// intervalWidth is the width of the decision intervals of check streams.
	intervalWidth atomic.Int64
	// isUncertain makes checks answer as they do while one grant takes over from another.
	isUncertain atomic.Bool
	// isDeniedByRule makes checks answer as they do under a deny rule, and at the boundary between two memberships that it excepts.
	isDeniedByRule atomic.Bool
	// isAtExemptionBoundary tells Explain that isDeniedByRule is due to such a boundary.
	isAtExemptionBoundary atomic.Bool
	// hasNoOverlap makes each grant start exactly when the previous one ends.
	hasNoOverlap atomic.Bool
}

func (a *fakeAccess) setExpiries(expiries ...time.Time) { a.expiries.Store(&expiries) }

func (a *fakeAccess) getTime() time.Time { return time.Now().Add(time.Duration(a.clockOffset.Load())) }

// evaluateGrants returns the expiries of the oldest and of the last valid grant.
func (a *fakeAccess) evaluateGrants() (reason pb.Reason, oldestUnixNanos, lastUnixNanos int64) {
	reason = pb.Reason_REVOKED
	for _, expiry := range *a.expiries.Load() {
		if reason != pb.Reason_ALLOWED {
			reason, oldestUnixNanos = pb.Reason_EXPIRED, expiry.UnixNano()
		}
		if expiry.After(time.Now()) {
			reason, lastUnixNanos = pb.Reason_ALLOWED, max(lastUnixNanos, expiry.UnixNano())
		}
	}
	return reason, oldestUnixNanos, lastUnixNanos
}

// fakeSessionService is the SessionService of a fakeReplica. It answers each request with an update of every session.
type fakeSessionService struct {
	pb.UnimplementedSessionServiceServer
	replica *fakeReplica
	// access is nil at a replica of version 0.4.0.
	access atomic.Pointer[fakeAccess]
	// registrationRefusal refuses each registration, and responseDelay follows each evaluation.
	registrationRefusal atomic.Pointer[apierror.Error]
	responseDelay       atomic.Int64
	// evaluationDuration is the time that each registration takes. Their updates are then sent in slices.
	evaluationDuration                           atomic.Int64
	streamCount, registrationCount, sessionCount atomic.Int64
	// ignoresRegistrations makes a stream fall silent at its first registration.
	ignoresRegistrations bool
}

// addSessionReplica adds a replica whose checks and sessions follow access.
func (c *fakeCluster) addSessionReplica(name string, access *fakeAccess, roundTrip time.Duration) *fakeReplica {
	r := c.addReplica(name)
	c.network.setRoundTrip(r.address, roundTrip)
	r.access = access
	r.sessions.access.Store(access)
	r.editResult = func(result *pb.CheckStreamResult) {
		result.Reason, result.ExpiresAtUnixNanos, _ = access.evaluateGrants()
		if access.isUncertain.Load() {
			result.Reason = pb.Reason_VALIDITY_UNCERTAIN
		}
		if access.isDeniedByRule.Load() {
			result.Reason = pb.Reason_DENIED_BY_RULE
		}
	}
	return r
}

func (s *fakeSessionService) SessionStream(stream pb.SessionService_SessionStreamServer) error {
	s.streamCount.Add(1)
	access, ids := s.access.Load(), map[uint64]bool{}
	if access == nil {
		return s.UnimplementedSessionServiceServer.SessionStream(stream)
	}
	for {
		request, err := stream.Recv()
		if err != nil || s.replica.waitWhilePaused(stream.Context()) != nil {
			return err
		}
		if refusal := s.replica.refusal.Load(); refusal != nil {
			return refusal
		}
		s.registrationCount.Add(int64(len(request.GetRegistrations())))
		if s.ignoresRegistrations && len(request.GetRegistrations()) > 0 {
			continue
		}
		response := s.answerRequest(request, access, ids)
		time.Sleep(time.Duration(s.responseDelay.Load()))
		if duration := time.Duration(s.evaluationDuration.Load()); duration > 0 {
			registered := map[uint64]bool{}
			for _, registration := range request.GetRegistrations() {
				registered[registration.GetId()] = true
			}
			updates := slices.DeleteFunc(response.Updates, func(update *pb.SessionUpdate) bool {
				return update.GetReason() == pb.Reason_ALLOWED && !registered[update.GetId()]
			})
			for slice := range slices.Chunk(updates, 16) {
				time.Sleep(time.Duration(len(slice)) * duration)
				if err := stream.Send(&pb.SessionStreamResponse{Updates: slice}); err != nil {
					return err
				}
			}
			response.Updates = nil
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (s *fakeSessionService) answerRequest(request *pb.SessionStreamRequest, access *fakeAccess, ids map[uint64]bool,
) *pb.SessionStreamResponse {
	now := timestamppb.New(access.getTime())
	latest := timestamppb.New(now.AsTime().Add(time.Duration(access.coveredStep.Load())))
	response := &pb.SessionStreamResponse{Confirmation: &pb.Interval{Earliest: now, Latest: latest}}
	for _, id := range request.GetRemovedIds() {
		delete(ids, id)
	}
	for _, registration := range request.GetRegistrations() {
		if refusal := s.registrationRefusal.Load(); refusal != nil {
			response.Updates = append(response.Updates, &pb.SessionUpdate{Id: registration.GetId(), Error: refusal.ToProto()})
		} else {
			ids[registration.GetId()] = true
		}
	}
	s.sessionCount.Store(int64(len(ids)))
	reason, _, expiresAt := access.evaluateGrants()
	for id := range ids {
		response.Updates = append(response.Updates, &pb.SessionUpdate{Id: id, Reason: reason, ExpiresAtUnixNanos: expiresAt})
	}
	return response
}
