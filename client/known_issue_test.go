package client

import (
	"errors"
	"testing"
	"time"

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
