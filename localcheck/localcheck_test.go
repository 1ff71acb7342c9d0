package localcheck_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/client/middleware"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/localcheck"
	"polaris.example/grantd/test/fakereplica"
)

func newClient(t *testing.T) *client.Client {
	sdk, err := client.New(fakereplica.StartReplica(t))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = sdk.Close() })
	return sdk
}

func newConfig(t *testing.T) localcheck.Config {
	return localcheck.Config{
		Scope: []string{fakereplica.Scope}, WitnessSocket: fakereplica.StartWitness(t.Context(), t), HasContinuousClock: true,
	}
}

func newReadyChecker(t *testing.T) *localcheck.Checker {
	checker, err := localcheck.New(newClient(t), newConfig(t))
	testutil.RequireNoError(t, err)
	t.Cleanup(checker.Close)
	ctx, cancel := context.WithTimeout(t.Context(), fakereplica.Timeout)
	defer cancel()
	testutil.RequireNoError(t, checker.WaitUntilReady(ctx))
	return checker
}

func TestNewRefusesAnInvalidConfig(t *testing.T) {
	for field, invalidateField := range map[string]func(*localcheck.Config){
		"HasContinuousClock": func(c *localcheck.Config) { c.HasContinuousClock = false },
		"WitnessSocket":      func(c *localcheck.Config) { c.WitnessSocket = "" },
		"scope":              func(c *localcheck.Config) { c.Scope = []string{"a//b"} },
	} {
		config := newConfig(t)
		invalidateField(&config)
		checker, err := localcheck.New(newClient(t), config)
		if err == nil {
			checker.Close()
		}
		if err == nil || !strings.Contains(err.Error(), field) {
			t.Errorf("New returned %v, expected an error that names %s", err, field)
		}
	}
}

func TestCheckAnswersOnlyWhatItCanProve(t *testing.T) {
	checker := newReadyChecker(t)
	for _, test := range fakereplica.ListCases() {
		t.Run(test.Name, func(t *testing.T) {
			decision, err := checker.Check(t.Context(), test.Query)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "index", decision.Index, test.Index)
			testutil.RequireEqual(t, "reason", decision.Reason, test.Reason)
			testutil.RequireEqual(t, "allowed", decision.Allowed, test.Reason == client.Allowed)
			if decision.Allowed {
				testutil.RequireEqual(t, "grant ID", decision.GrantID, fakereplica.GrantID.String())
				testutil.RequireEqual(t, "expiry", decision.ExpiresAt.UnixNano(), fakereplica.GrantExpiry.UnixNano())
			}
			local, isLocal := checker.TryCheck(test.Query)
			testutil.RequireEqual(t, "isLocal", isLocal, test.Index == fakereplica.LocalIndex)
			testutil.RequireEqual(t, "allowed by TryCheck", local.Allowed, isLocal && decision.Allowed)
			testutil.RequireEqual(t, "both calls are counted", checker.GetStatus().ForwardedCounts[string(test.Cause)] == 2, !isLocal)
		})
	}
}

func TestClosedCheckerForwards(t *testing.T) {
	checker := newReadyChecker(t)
	checker.Close()
	decision, err := checker.Check(t.Context(), fakereplica.NewQuery("reports/valid"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "index", decision.Index, fakereplica.ForwardedIndex)
}

// The feed allows the query and the replica denies it, as after a revoke that follows the local answer.
func TestMiddlewareEndsARequestThatWasAllowedLocally(t *testing.T) {
	mapRequest := func(*http.Request) (client.Query, error) { return fakereplica.NewQuery("reports/valid"), nil }
	var cause error
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		select {
		case <-request.Context().Done():
			cause = context.Cause(request.Context())
		case <-time.After(fakereplica.Timeout):
		}
	})
	guarded := middleware.NewHTTPMiddleware(newReadyChecker(t), mapRequest)(handler)
	guarded.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
	if !errors.Is(cause, client.ErrDenied) {
		t.Errorf("the request ended with the cause %v, expected a denial", cause)
	}
}
