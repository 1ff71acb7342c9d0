package client

import (
	"context"
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// Neither a channel nor a context of the standard library runs code of the SDK when it is read.
func TestKnownIssueDoneAndDerivedContextsEndLateAfterAStall(t *testing.T) {
	var hasEnded bool
	runStallTest(t, 2*registrationDelay, func(_ *testing.T, session, derived context.Context) {
		select {
		case <-session.Done():
			hasEnded = derived.Err() != nil
		default:
		}
	})
	testutil.ExpectFailure(t, "after the expiry", func() error {
		if !hasEnded {
			return errors.New("the channel of Done or the derived context is open after the expiry")
		}
		return nil
	})
}
