package server

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// expectStatusToBeRefused sends a token, which a server without Options.VerifyToken ignores.
func (c *testClient) expectStatusToBeRefused() error {
	if statusCode, _ := c.sendHTTP(http.MethodGet, "/v1/status", nil, "Authorization", "Bearer token"); statusCode != http.StatusUnauthorized {
		return fmt.Errorf("got status %d, expected 401", statusCode)
	}
	return nil
}

// No voter has measured the time for which all five were off.
func TestKnownIssueRestartInAClockOutageRevivesAnExpiredCredential(t *testing.T) {
	f := newFixture(t)
	// The floor stopped two hours ago, and the token expired an hour later.
	f.backend.floor.Store(time.Now().Add(-2 * time.Hour).UnixNano())
	f.options.VerifyToken = func(context.Context, string) (*wire.Caller, *apierror.Error) {
		return &wire.Caller{Subject: "user:admin", NotAfterUnixNanos: time.Now().Add(-time.Hour).UnixNano()}, nil
	}
	client := f.startServer(f.backend).newClientWithChain()
	testutil.ExpectFailure(t, "got status 200", client.expectStatusToBeRefused)
}
