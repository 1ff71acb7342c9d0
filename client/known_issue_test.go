package client

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueSessionThatIsCutOffCanMissARevoke(t *testing.T) {
	s := newConfirmedSession(t, newAllow("g", time.Now().Add(time.Hour), 0))
	s.client.config.SessionGracePeriod, s.isChecking = DefaultSessionGracePeriod, true
	s.advanceState(s.confirmedAt+2*time.Second, 0)
	isRunning := s.ctx.Err() == nil
	s.advanceState(s.confirmedAt+DefaultSessionGracePeriod, 0)
	testutil.RequireEqual(t, "the session has ended after the grace period", s.ctx.Err() != nil, true)
	testutil.ExpectFailure(t, "without a confirmation", func() error {
		if isRunning {
			return errors.New("the session ran for 2 s without a confirmation")
		}
		return nil
	})
}

func TestKnownIssueSessionMissesAGrantThatStartsJustBeforeItsExpiry(t *testing.T) {
	const overlap = 200 * time.Millisecond
	now := time.Now()
	expiresAt := now.Add(5 * time.Second)
	s := newConfirmedSession(t, newAllow("first", expiresAt, 0))
	s.adoptLatestAllow(&pb.ExplainResponse{
		Decision: &pb.CheckResponse{
			Allowed: true, Reason: Allowed, GrantId: "first", ExpiresAt: timestamppb.New(expiresAt),
			Interval: &pb.Interval{Earliest: timestamppb.New(now), Latest: timestamppb.New(now)},
		},
		Candidates: []*pb.ExplainedGrant{{
			Reason: NotYetValid, ExpiresAt: timestamppb.New(expiresAt.Add(time.Hour)),
			Chain: []*pb.Grant{{GrantId: "second", NotBefore: timestamppb.New(expiresAt.Add(-overlap))}},
		}},
	}, convertToClock(now))
	testutil.ExpectFailure(t, "before the second grant starts", func() error {
		if s.deadline < s.allow.toClock(expiresAt.Add(-overlap)) {
			return errors.New("the session ends before the second grant starts")
		}
		return nil
	})
}

func TestKnownIssueSessionWithoutAStandbyAsksAnotherSiteLate(t *testing.T) {
	f, local, remote := newTestFailover(leaseCheckHedging, false)
	remote.stream.Store(nil)
	// The site falls silent at time 0, and the session checks again at maxUnconfirmedDuration.
	local.stalledSince.Store(int64(maxUnconfirmedDuration))
	target := f.selectHedge(f.addAttempt(local), time.Second, time.Second-maxUnconfirmedDuration)
	testutil.ExpectFailure(t, "no other site", func() error {
		if target == nil {
			return errors.New("no other site is asked within 1 s")
		}
		return nil
	})
}
