package sessions

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"polaris.example/grantd/test/harness"
)

const (
	// shortTTL is the lifetime of an access whose expiry a test waits for.
	shortTTL = 4 * time.Second
	// minRemainingTTL covers the expiry margin, and the session's last search for a later expiry.
	minRemainingTTL = time.Second
)

// expiringSession is a session whose first access expires at expiresAt.
type expiringSession struct {
	*fixture
	ctx       context.Context
	expiresAt *timestamppb.Timestamp
}

// setUpBeforeExpiry runs setUp, which must set expiresAt. A set-up that the machine has delayed until
// the expiry shows nothing, so it is repeated with a new subject. Any other error fails the test.
func (f *fixture) setUpBeforeExpiry(setUp func(*expiringSession) error) (s *expiringSession) {
	f.t.Helper()
	harness.WaitUntil(f.t, func() error {
		s = &expiringSession{fixture: newFixture(f.t, f.cluster)}
		err := setUp(s)
		if remaining := time.Until(s.expiresAt.AsTime()); remaining < minRemainingTTL {
			return errors.Join(fmt.Errorf("the set-up ended %s before the expiry, expected at least %s", remaining, minRemainingTTL), err)
		}
		harness.RequireNoError(f.t, err)
		return nil
	})
	return s
}

// openSession starts the session, and returns an error unless it is still open after duration.
func (s *expiringSession) openSession(duration time.Duration) (err error) {
	s.ctx, err = s.tryStartSession(s.newClient(s.credentials), s.query)
	if err != nil {
		return err
	}
	time.Sleep(duration)
	return context.Cause(s.ctx)
}
