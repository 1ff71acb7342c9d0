package oidc

import (
	"fmt"
	"log/slog"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
)

func TestTokenIssuerAcceptsOnlyTheClientOfItsRequiredClaims(t *testing.T) {
	buildKey := newKey()
	provider, build := newFixture(t, newKey(), "sub"), newFixture(t, buildKey, "")
	set, err := NewVerifierSet(provider.verifier.settings, nil, []config.TokenIssuer{{
		Issuer: build.issuer, Audience: "cli", SubjectPrefix: "oidc-ci:", SubjectClaim: "sub",
		RequiredClaims: map[string]string{"azp": "ci-runner"},
	}}, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	for _, verifier := range set {
		go verifier.Run(t.Context())
	}
	for _, c := range []struct {
		claims     map[string]any
		isAccepted bool
	}{
		{map[string]any{"sub": "job-1", "azp": "ci-runner"}, true},
		{map[string]any{"sub": "job-1", "azp": "ci-runner", "client_id": "ci-runner"}, true},
		{map[string]any{"sub": "job-1", "azp": "ci-runner", "client_id": "other"}, false},
		{map[string]any{"sub": "job-1", "azp": "other"}, false},
	} {
		_, failure := set.VerifyToken(t.Context(), build.signToken(buildKey, c.claims))
		testutil.RequireEqual(t, fmt.Sprint("acceptance of ", c.claims), failure == nil, c.isAccepted)
	}
}
