package oidc

import (
	"fmt"
	"log/slog"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
)

func TestTokenOfAFurtherIssuerNamesOnlyItsOwnSubjectsAndGroups(t *testing.T) {
	providerKey, buildKey := newKey(), newKey()
	provider, build := newFixture(t, providerKey, "sub"), newFixture(t, buildKey, "")
	signIn := *provider.verifier.settings
	signIn.GroupsClaim, signIn.SharesCertificateGroups = "groups", true
	set, err := NewVerifierSet(&signIn, nil, []config.TokenIssuer{{
		Issuer: build.issuer, Audience: "cli", SubjectPrefix: "oidc-ci:", SubjectClaim: "sub", GroupsClaim: "groups",
		RequiredClaims: map[string]string{"owner": "polaris"},
	}}, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	for _, verifier := range set {
		go verifier.Run(t.Context())
	}
	for token, expected := range map[string]string{
		build.signToken(buildKey, map[string]any{"sub": "alice", "owner": "polaris", "groups": "ops"}):        "oidc-ci:alice[oidc-ci:ops]",
		provider.signToken(providerKey, map[string]any{"sub": "alice", "groups": "ops"}):                      "oidc:alice[ops]",
		provider.signToken(providerKey, map[string]any{"sub": "alice", "groups": "oidc-ci:ops"}):              "[]",
		build.signToken(buildKey, map[string]any{"sub": "alice", "owner": "other"}):                           "[]",
		build.signToken(buildKey, map[string]any{"sub": "alice", "owner": []string{"polaris"}}):               "[]",
		build.signToken(buildKey, map[string]any{"sub": "alice"}):                                             "[]",
		build.signToken(buildKey, map[string]any{"sub": "alice", "owner": "polaris", "aud": "other"}):         "[]",
		build.signToken(buildKey, map[string]any{"sub": "alice", "owner": "polaris", "iss": provider.issuer}): "[]",
		build.signToken(providerKey, map[string]any{"sub": "alice", "owner": "polaris"}):                      "[]",
	} {
		caller, failure := set.VerifyToken(t.Context(), token)
		testutil.RequireEqual(t, fmt.Sprint("caller with the failure ", failure), caller.GetSubject()+fmt.Sprint(caller.GetGroups()), expected)
	}
}
