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

func TestKnownIssueRestoredNodeServesItsStatusToARevokedCertificate(t *testing.T) {
	f := newFixture(t)
	current, revoked := &policyBackend{fakeBackend: f.backend}, requireValue(f.authority.IssueClient("user:admin", time.Hour))
	current.policy.RevokeCertificate(revoked.Certificate.SerialNumber.Text(16))
	testutil.RequireNoError(t, f.startServer(current).newClientWithChain(revoked).expectStatusToBeRefused())
	f.stopServer()
	f.backend.readiness.Store(apierror.New(apierror.Recovering, "the replica has not caught up"))
	testutil.ExpectFailure(t, "got status 200", f.startServer(f.backend).newClientWithChain(revoked).expectStatusToBeRefused)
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
