package server

import (
	"context"
	"net/http"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// baselineBackend knows that lowerBound has passed.
type baselineBackend struct {
	*fakeBackend
	lowerBound time.Time
}

func (b baselineBackend) GetTimeLowerBound() model.Time { return model.NewTime(b.lowerBound) }

func TestRestartInAClockOutageRevivesNoExpiredCredential(t *testing.T) {
	f, now := newFixture(t), time.Now()
	f.backend.floor.Store(now.Add(-2 * time.Hour).UnixNano())
	f.options.VerifyToken = func(_ context.Context, remaining string) (*wire.Caller, *apierror.Error) {
		return &wire.Caller{Subject: "user:admin", NotAfterUnixNanos: now.Add(requireValue(time.ParseDuration(remaining))).UnixNano()}, nil
	}
	client := f.startServer(baselineBackend{f.backend, now}).newClientWithChain()
	for remaining, expected := range map[string]int{"-1h": http.StatusUnauthorized, "1h": http.StatusOK} {
		statusCode, _ := client.sendHTTP(http.MethodGet, "/v1/status", nil, "Authorization", "Bearer "+remaining)
		testutil.RequireEqual(t, "the status with a token that ends in "+remaining, statusCode, expected)
	}
}
