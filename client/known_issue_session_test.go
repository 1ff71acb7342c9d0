package client

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueIndirectlyEndedGrantCountsWhileExplainIsQueued(t *testing.T) {
	for name, change := range map[string]*pb.Change{
		"parent":     {Kind: pb.Change_GRANT_REVOKED, Subject: "bob", Resource: "logs", GrantId: "parent", Cascades: true},
		"membership": {Kind: pb.Change_MEMBER_REMOVED, Subject: "alice", Group: "readers"},
	} {
		t.Run(name, func(t *testing.T) {
			s, expiresAt := newConfirmedSession(t, newAllow("longer", time.Now().Add(time.Hour), 0)), time.Now().Add(30*time.Second)
			s.query = Query{Subject: "alice", Resource: "logs"}
			s.recordChange(change)
			s.finishCheck(newAllow("shorter", expiresAt, 0), nil, s.impact)
			testutil.ExpectFailure(t, "exceeds the last expiry", func() error {
				if excess := s.deadline - convertToClock(expiresAt); excess > 0 {
					return fmt.Errorf("the deadline exceeds the last expiry by %s", excess)
				}
				return nil
			})
		})
	}
}

// newSessionAfterRevoke returns a session that relied on longest, saw the revoke of "longest", and has an allow until expiresAt.
func newSessionAfterRevoke(t *testing.T, longest allow, expiresAt time.Time) *session {
	s := newConfirmedSession(t, longest)
	s.query = Query{Subject: "alice", Resource: "logs"}
	s.recordChange(&pb.Change{Kind: pb.Change_GRANT_REVOKED, Subject: "alice", Resource: "logs", GrantId: "longest"})
	s.finishCheck(newAllow("shorter", expiresAt, 0), nil, s.impact)
	return s
}

func TestKnownIssueRevokedSuccessorCountsWhileExplainIsQueued(t *testing.T) {
	// An allow that continues through a scheduled grant has no GrantID.
	expiresAt := time.Now().Add(30 * time.Second)
	s := newSessionAfterRevoke(t, newAllow("", time.Now().Add(time.Hour), 0), expiresAt)
	testutil.ExpectFailure(t, "exceeds the last expiry", func() error {
		if excess := s.deadline - convertToClock(expiresAt); excess > 0 {
			return fmt.Errorf("the deadline exceeds the last expiry by %s", excess)
		}
		return nil
	})
}

func TestKnownIssueSecondLongestGrantIsForgottenWhileExplainIsQueued(t *testing.T) {
	now := time.Now()
	response := &pb.ExplainResponse{Decision: &pb.CheckResponse{
		Allowed: true, Reason: pb.Reason_ALLOWED, GrantId: "shorter", ExpiresAt: timestamppb.New(now.Add(30 * time.Second)),
		Interval: &pb.Interval{Earliest: timestamppb.New(now), Latest: timestamppb.New(now)},
	}}
	for grantID, lifetime := range map[string]time.Duration{"longer": time.Hour, "longest": 2 * time.Hour} {
		chain := []*pb.Grant{{GrantId: grantID}}
		candidate := &pb.ExplainedGrant{Reason: pb.Reason_ALLOWED, Chain: chain, ExpiresAt: timestamppb.New(now.Add(lifetime))}
		response.Candidates = append(response.Candidates, candidate)
	}
	longest, expiresAt := allow{Decision: findContinuousAllow(response), sentAt: readClock()}, response.Decision.ExpiresAt.AsTime()
	testutil.RequireEqual(t, "explained grant", longest.GrantID, "longest")
	s := newSessionAfterRevoke(t, longest, expiresAt)
	testutil.ExpectFailure(t, "ends before the first expiry", func() error {
		if lead := convertToClock(expiresAt) - s.deadline; lead > 0 {
			return fmt.Errorf("the session ends before the first expiry, by %s", lead)
		}
		return nil
	})
}
