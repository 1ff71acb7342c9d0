package oidc

import (
	"log/slog"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
)

func TestEachIssuerNamesOnlyItsOwnSubjects(t *testing.T) {
	const account = "system:serviceaccount:shop:web"
	providerKey, clusterKey, logger := newKey(), newKey(), slog.New(slog.DiscardHandler)
	provider, cluster := newFixture(t, providerKey, "sub"), newFixture(t, clusterKey, "")
	issuer := config.ServiceAccountIssuer{Issuer: cluster.issuer, Audience: "cli", SubjectPrefix: "serviceaccount:"}
	set, err := NewVerifierSet(provider.verifier.settings, []config.ServiceAccountIssuer{issuer}, nil, logger)
	testutil.RequireNoError(t, err)
	for _, verifier := range set {
		go verifier.Run(t.Context())
	}
	for token, expected := range map[string]string{
		cluster.signToken(clusterKey, map[string]any{"sub": account}):                              "serviceaccount:shop:web",
		provider.signToken(providerKey, map[string]any{"sub": account}):                            "oidc:" + account,
		cluster.signToken(providerKey, map[string]any{"sub": account}):                             "",
		cluster.signToken(clusterKey, map[string]any{"sub": "alice"}):                              "",
		cluster.signToken(clusterKey, map[string]any{"sub": account, "aud": "kubernetes"}):         "",
		cluster.signToken(clusterKey, map[string]any{"sub": account, "exp": nil}):                  "",
		cluster.signToken(clusterKey, map[string]any{"sub": account, "iss": cluster.issuer + "/"}): "",
		"opaque": "",
	} {
		// The second call uses the cache.
		for range 2 {
			if caller, failure := set.VerifyToken(t.Context(), token); caller.GetSubject() != expected ||
				failure != nil && failure.Reason != apierror.Unauthenticated {
				t.Errorf("got %v and %v, expected the subject %q", caller, failure, expected)
			}
		}
	}
	_, err = NewVerifierSet(nil, []config.ServiceAccountIssuer{issuer, issuer}, nil, logger)
	testutil.RequireEqual(t, "refusal of a repeated issuer", err != nil, true)
}
