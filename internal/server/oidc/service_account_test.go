package oidc

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/go-jose/go-jose/v4"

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

func startClusterVerifiers(t *testing.T, issuers ...config.ServiceAccountIssuer) VerifierSet {
	set, err := NewVerifierSet(nil, issuers, nil, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	for _, verifier := range set {
		go verifier.Run(t.Context())
	}
	return set
}

func (f *fixture) newClusterIssuer(issuer, prefix string) config.ServiceAccountIssuer {
	return config.ServiceAccountIssuer{Issuer: issuer, KeysURL: f.issuer + "/keys", Audience: "cli", SubjectPrefix: prefix}
}

func (f *fixture) signAccountToken(key *jose.JSONWebKey, issuer string) string {
	return f.signToken(key, map[string]any{"iss": issuer, "sub": "system:serviceaccount:shop:web"})
}

// requireSubject takes the empty subject for a token that is refused.
func requireSubject(t *testing.T, set VerifierSet, token, expected string) {
	t.Helper()
	caller, failure := set.VerifyToken(t.Context(), token)
	if caller.GetSubject() != expected || failure != nil && failure.Reason != apierror.Unauthenticated {
		t.Fatalf("got %v and %v, expected the subject %q", caller, failure, expected)
	}
}

func TestIssuerFollowsTheTokenFile(t *testing.T) {
	t.Parallel()
	key := newKey()
	f := newFixture(t, key, "")
	issuer := f.newClusterIssuer("", "serviceaccount:")
	issuer.TokenFile = filepath.Join(t.TempDir(), "token")
	oldToken, newToken := f.signAccountToken(key, "https://old"), f.signAccountToken(key, "https://new")
	testutil.RequireNoError(t, os.WriteFile(issuer.TokenFile, []byte(oldToken), 0o600))
	following := startClusterVerifiers(t, issuer)
	listing := startClusterVerifiers(t, issuer, f.newClusterIssuer("https://new", "serviceaccount:"))
	requireSubject(t, following, newToken, "")
	requireSubject(t, listing, newToken, "serviceaccount:shop:web")

	testutil.RequireNoError(t, os.WriteFile(issuer.TokenFile, []byte(newToken), 0o600))
	restarted := startClusterVerifiers(t, issuer, f.newClusterIssuer("https://new", "serviceaccount:"))
	requireSubject(t, restarted, newToken, "serviceaccount:shop:web")
	for _, set := range []VerifierSet{following, listing} {
		if failure := set.awaitRefreshes(t.Context()); failure != nil {
			t.Fatal(failure)
		}
		requireSubject(t, set, newToken, "serviceaccount:shop:web")
		requireSubject(t, set, oldToken, "serviceaccount:shop:web")
		requireSubject(t, set, f.signAccountToken(key, "https://other"), "")
	}
}

func TestClustersWithOneIssuerDifferByTheirKeys(t *testing.T) {
	t.Parallel()
	const issuer = "https://kubernetes.default.svc.cluster.local"
	eastKey, westKey, rotatedKey := newKey(), newKey(), newKey()
	east, west := newFixture(t, eastKey, ""), newFixture(t, westKey, "")
	set := startClusterVerifiers(
		t,
		east.newClusterIssuer(issuer, "serviceaccount-east:"),
		west.newClusterIssuer(issuer, "serviceaccount-west:"),
	)
	requireSubject(t, set, west.signAccountToken(westKey, issuer), "serviceaccount-west:shop:web")
	requireSubject(t, set, east.signAccountToken(eastKey, issuer), "serviceaccount-east:shop:web")
	requireSubject(t, set, west.signAccountToken(rotatedKey, issuer), "")

	// One cluster rotates its key while the other is unreachable.
	east.publishedKey.Store(nil)
	west.publishedKey.Store(rotatedKey)
	requireSubject(t, set, west.signAccountToken(rotatedKey, issuer), "serviceaccount-west:shop:web")

	// A key of both clusters identifies neither.
	east.publishedKey.Store(eastKey)
	west.publishedKey.Store(eastKey)
	if failure := set.awaitRefreshes(t.Context()); failure != nil {
		t.Fatal(failure)
	}
	requireSubject(t, set, east.signToken(eastKey, map[string]any{"iss": issuer, "sub": "system:serviceaccount:shop:api"}), "")
}
