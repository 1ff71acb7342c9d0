package oidc

import (
	"log/slog"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
)

// A token of a further issuer is refused if its azp is not its audience, even if required_claims demands that azp.
func TestKnownIssueTokenIssuerRefusesARequiredAuthorizedParty(t *testing.T) {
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
	token := build.signToken(buildKey, map[string]any{"sub": "job-1", "azp": "ci-runner"})
	testutil.ExpectFailure(t, "trusted_client_ids", func() error {
		if _, failure := set.VerifyToken(t.Context(), token); failure != nil {
			return failure
		}
		return nil
	})
}
