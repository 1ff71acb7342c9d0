package server

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/wire"
)

// blockingValidator keeps the connections of one subject anonymous. Once isBlocking, it waits as a check process does for its replica.
type blockingValidator struct {
	authn.Validator
	isBlocking       atomic.Bool
	entered, resumed chan struct{}
}

func (v *blockingValidator) IsCredentialValid(caller *wire.Caller, _ time.Duration) bool {
	if caller.GetSubject() != "user:unadmitted" {
		return true
	}
	if v.isBlocking.Swap(false) {
		close(v.entered)
		<-v.resumed
	}
	return false
}

func TestValidationOfATokenBlocksNoLoop(t *testing.T) {
	validator := &blockingValidator{entered: make(chan struct{}), resumed: make(chan struct{})}
	f := startFixture(t, func(s *Server) {
		validator.Validator = s.authenticator.Validator
		s.authenticator.Validator = validator
		s.authenticator.VerifyToken = func(_ context.Context, token string) (*wire.Caller, *apierror.Error) {
			return &wire.Caller{Subject: token, NotAfterUnixNanos: math.MaxInt64}, nil
		}
	})
	openCheckedStream := func(subject string) testStream {
		stream, connection := openDirectStream(t, f.newClientWithChain(), "Bearer "+subject)
		testutil.RequireNoError(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
		stream.sendChecks(1, "allowed/x")
		stream.requireResults("1 ALLOWED")
		return stream
	}
	unadmitted := openCheckedStream("user:unadmitted")
	defer close(validator.resumed)
	validator.isBlocking.Store(true)
	unadmitted.sendChecks(2, "allowed/x")
	<-validator.entered
	// One of these shares its loop.
	for range maxLoopCount {
		openCheckedStream("user:alice")
	}
	validator.resumed <- struct{}{}
	unadmitted.requireResults("2 ALLOWED")
}
