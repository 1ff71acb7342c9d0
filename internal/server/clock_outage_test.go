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

// outageBackend has no decision interval, and knows the time within bounds.
type outageBackend struct {
	*fakeBackend
	bounds model.TimeBounds
}

func (b outageBackend) GetTimeBounds() model.TimeBounds { return b.bounds }

func TestStatusJudgesATokenByTheTimeBoundsInAClockOutage(t *testing.T) {
	f, now := newFixture(t), time.Now()
	f.backend.floor.Store(now.Add(-2 * time.Hour).UnixNano())
	f.options.VerifyToken = func(_ context.Context, remaining string) (*wire.Caller, *apierror.Error) {
		return &wire.Caller{Subject: "user:admin", NotAfterUnixNanos: now.Add(requireValue(time.ParseDuration(remaining))).UnixNano()}, nil
	}
	// A fast voter raises the upper bound, but a ready replica has a decision interval.
	ready := f.startServer(outageBackend{f.backend, model.TimeBounds{Interval: model.Interval{Latest: model.MaxTime}}}).newClientWithChain()
	statusCode, _ := ready.sendHTTP(http.MethodGet, "/v1/status", nil, "Authorization", "Bearer 1h")
	testutil.RequireEqual(t, "the status of a ready replica", statusCode, http.StatusOK)
	f.stopServer()
	f.backend.readiness.Store(apierror.New(apierror.ClockEvidenceMissing, "the witness is silent"))
	for interval, expectedCodes := range map[model.Interval]map[string]int{
		{Earliest: model.NewTime(now), Latest: model.NewTime(now.Add(time.Minute))}: {
			"-1h": http.StatusUnauthorized, "30s": http.StatusServiceUnavailable, "1h": http.StatusOK,
		},
		{Latest: model.MaxTime}: {"-1h": http.StatusServiceUnavailable, "1h": http.StatusServiceUnavailable},
	} {
		client := f.startServer(outageBackend{f.backend, model.TimeBounds{Interval: interval}}).newClientWithChain()
		for remaining, expected := range expectedCodes {
			statusCode, _ := client.sendHTTP(http.MethodGet, "/v1/status", nil, "Authorization", "Bearer "+remaining)
			testutil.RequireEqual(t, "the status with a token that ends in "+remaining, statusCode, expected)
		}
		f.stopServer()
	}
}
