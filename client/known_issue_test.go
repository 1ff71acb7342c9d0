package client

import (
	"errors"
	"testing"
	"time"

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

func TestKnownIssueSessionMissesAGroupsGrantThatStartsJustBeforeItsExpiry(t *testing.T) {
	_, outlastsExpiry := newSessionWithSuccessor(t, NotYetValid, 200*time.Millisecond, []*pb.PathLink{{Group: "sre"}})
	testutil.ExpectFailure(t, "before the second grant starts", func() error {
		if !outlastsExpiry {
			return errors.New("the session ends before the second grant starts")
		}
		return nil
	})
}
