package oidc

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
)

// fixture is a Verifier and an issuer that signs any claims, which a real provider would not.
type fixture struct {
	t        testing.TB
	issuer   string
	verifier *Verifier
	// publishedKey is nil while the issuer is down.
	publishedKey atomic.Pointer[jose.JSONWebKey]
	fetchCount   atomic.Int64
}

func newKey() *jose.JSONWebKey {
	_, private, _ := ed25519.GenerateKey(nil)
	return &jose.JSONWebKey{Key: private, KeyID: rand.Text()}
}

func newFixture(t testing.TB, key *jose.JSONWebKey, subjectClaim string) *fixture {
	f := &fixture{t: t}
	f.publishedKey.Store(key)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch key := f.publishedKey.Load(); {
		case key == nil:
			writer.WriteHeader(http.StatusServiceUnavailable)
		case request.URL.Path == "/keys":
			f.fetchCount.Add(1)
			_ = json.NewEncoder(writer).Encode(map[string]any{"keys": []any{map[string]string{"kty": "unknown"}, key.Public()}})
		default:
			_ = json.NewEncoder(writer).Encode(map[string]string{"issuer": f.issuer, "jwks_uri": f.issuer + "/keys"})
		}
	}))
	t.Cleanup(server.Close)
	f.issuer = server.URL
	settings := &config.OIDC{Issuer: f.issuer, ClientID: "cli", ConsoleClientID: "console", GroupsClaim: "groups", SubjectClaim: subjectClaim}
	settings.SetDefaults()
	var err error
	if f.verifier, err = NewVerifier(settings, slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	go f.verifier.Run(t.Context())
	return f
}

// signToken applies changes to the claims of a valid token that expired in 2001. A nil value deletes a claim.
func (f *fixture) signToken(key *jose.JSONWebKey, changes map[string]any) string {
	claims := map[string]any{"iss": f.issuer, "aud": "cli", "sub": "id1", "exp": 1e9, "email": "alice@example.com", "email_verified": true}
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	payload, _ := json.Marshal(claims)
	return f.signPayload(key, payload)
}

func (f *fixture) signPayload(key *jose.JSONWebKey, payload []byte) string {
	signer, _ := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil)
	signature, err := signer.Sign(payload)
	if err != nil {
		f.t.Fatal(err)
	}
	token, _ := signature.CompactSerialize()
	return token
}

// expectReason takes the empty reason for an accepted token.
func (f *fixture) expectReason(token, reason, fragment string) {
	f.t.Helper()
	_, failure := f.verifier.VerifyToken(f.t.Context(), token)
	if (failure == nil) != (reason == "") || failure != nil && (failure.Reason != reason || !strings.Contains(failure.Message, fragment)) {
		f.t.Errorf("got %v, expected the reason %q with %q", failure, reason, fragment)
	}
}

func TestCallerCarriesValidityWithoutReadingTheClock(t *testing.T) {
	key := newKey()
	f := newFixture(t, key, "")
	caller, failure := f.verifier.VerifyToken(t.Context(), f.signToken(key, map[string]any{
		"nbf": 9e8, "aud": []string{"other", "console"}, "azp": "console", "groups": []string{"b", "a", "b"},
	}))
	if failure != nil || caller.Subject != "oidc:alice@example.com" || !slices.Equal(caller.Groups, []string{"oidc:a", "oidc:b"}) ||
		caller.CertificateSerial != "" ||
		caller.NotAfterUnixNanos != 1e18 ||
		caller.NotBeforeUnixNanos != 9e17-int64(notBeforeLeeway) {
		t.Errorf("got %v and %v", caller, failure)
	}
	f.expectReason(f.signToken(key, map[string]any{"email_verified": "true", "groups": "sre"}), "", "")
}

func TestClaimCannotNameACertificateSubject(t *testing.T) {
	key := newKey()
	f := newFixture(t, key, "sub")
	caller, failure := f.verifier.VerifyToken(t.Context(), f.signToken(key, map[string]any{"sub": "user:admin", "email_verified": nil}))
	if caller.GetSubject() != "oidc:user:admin" {
		t.Errorf("got %v and %v", caller, failure)
	}
}

func TestInvalidTokensAreRefusedWithTheCause(t *testing.T) {
	key := newKey()
	f := newFixture(t, key, "")
	for fragment, changes := range map[string]map[string]any{
		"different provider": {"iss": "https://other.example"},
		"audience":           {"aud": "other"},
		`"exp"`:              {"exp": nil},
		`claim "email"`:      {"email": 7},
		"not verified":       {"email_verified": false},
		"has not verified":   {"email_verified": nil},
		"verified the":       {"email_verified": []any{true}},
		"control character":  {"email": "alice\n@example.com"},
		"element 1":          {"groups": []any{"a", 5}},
		"the limit is 256":   {"groups": slices.Repeat([]string{"a"}, maxGroupCount+1)},
	} {
		f.expectReason(f.signToken(key, changes), apierror.Unauthenticated, fragment)
	}
	otherKey := newKey()
	otherKey.KeyID = key.KeyID
	f.expectReason(f.signToken(otherKey, nil), apierror.Unauthenticated, "signature")
	payload := strings.Split(f.signToken(key, nil), ".")[1]
	for _, algorithm := range []string{"none", "HS256"} {
		header := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"` + algorithm + `"}`))
		f.expectReason(header+"."+payload+".", apierror.Unauthenticated, "asymmetric")
	}
	f.expectReason("", apierror.Unauthenticated, "JSON Web Token")
}

func TestRotationAcceptsTheNewKeyAndDropsCachedTokens(t *testing.T) {
	t.Parallel()
	oldKey, rotatedKey := newKey(), newKey()
	f := newFixture(t, oldKey, "")
	oldToken := f.signToken(oldKey, nil)
	f.expectReason(oldToken, "", "")
	f.publishedKey.Store(rotatedKey)
	f.expectReason(f.signToken(rotatedKey, nil), "", "")
	f.expectReason(oldToken, apierror.Unauthenticated, "signature")
}

func TestProviderOutageAffectsOnlyUnknownKeys(t *testing.T) {
	t.Parallel()
	key := newKey()
	f := newFixture(t, nil, "")
	f.expectReason(f.signToken(key, nil), apierror.IdentityProviderUnavailable, "")
	f.publishedKey.Store(key)
	f.expectReason(f.signToken(key, nil), "", "")
	f.publishedKey.Store(nil)
	f.expectReason(f.signToken(newKey(), nil), apierror.IdentityProviderUnavailable, "")
	f.expectReason(f.signToken(key, map[string]any{"sub": "not cached"}), "", "")
}

func TestUnknownKeysShareRateLimitedFetches(t *testing.T) {
	t.Parallel()
	start := time.Now()
	f := newFixture(t, newKey(), "")
	var calls sync.WaitGroup
	for range 100 {
		token := f.signToken(newKey(), nil)
		calls.Go(func() { f.expectReason(token, apierror.Unauthenticated, "signature") })
	}
	calls.Wait()
	if count, limit := f.fetchCount.Load(), int64(time.Since(start)/minRefreshInterval)+1; count > limit {
		t.Errorf("fetched the keys %d times, expected at most %d", count, limit)
	}
}

func TestCachedTokenDoesNotAllocate(t *testing.T) {
	key := newKey()
	f := newFixture(t, key, "")
	token := f.signToken(key, nil)
	f.expectReason(token, "", "")
	if count := testing.AllocsPerRun(100, func() { _, _ = f.verifier.VerifyToken(t.Context(), token) }); count != 0 {
		t.Errorf("a cached token took %v allocations", count)
	}
}

func BenchmarkVerifyToken(b *testing.B) {
	key := newKey()
	f := newFixture(b, key, "")
	token := f.signToken(key, map[string]any{"padding": strings.Repeat("x", 550)})
	f.expectReason(token, "", "")
	for _, name := range []string{"cached", "uncached"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if name == "uncached" {
					f.verifier.latest.Load().keys.callersByToken.Delete(token)
				}
				_, _ = f.verifier.VerifyToken(b.Context(), token)
			}
		})
	}
}
