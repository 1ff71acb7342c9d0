package login

import (
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"go.yaml.in/yaml/v3"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/server/oidc"
)

const mockTokenLifetime = time.Hour

// mockVendor is a provider that approves every sign-in, and has the documented deviations of a vendor.
type mockVendor struct {
	// supportedScopes, if set, are advertised, and any other scope is refused.
	supportedScopes []string
	// redirectURIs, if set, must match exactly. Otherwise any URI is accepted.
	redirectURIs []string
	clientSecret string
	// backdating is subtracted from iat. clockOffset is the provider's clock minus the host's.
	backdating, clockOffset time.Duration
	omitsDateHeader         bool

	nonce, requestedScopes atomic.Value
}

func (v *mockVendor) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	issuer, now := "http://"+request.Host, time.Now().Add(v.clockOffset)
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Date", now.UTC().Format(http.TimeFormat))
	if v.omitsDateHeader {
		writer.Header()["Date"] = nil
	}
	switch {
	case request.URL.Path == "/authorize":
		v.serveAuthorization(writer, request)
	case request.URL.Path != "/token":
		_ = json.NewEncoder(writer).Encode(map[string]any{
			"issuer": issuer, "authorization_endpoint": issuer + "/authorize", "token_endpoint": issuer + "/token",
			"scopes_supported": v.supportedScopes,
		})
	case request.FormValue("client_secret") != v.clientSecret:
		http.Error(writer, `{"error":"invalid_request","error_description":"client_secret is missing."}`, http.StatusBadRequest)
	default:
		_, key, _ := ed25519.GenerateKey(nil)
		signer, _ := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil)
		idToken, _ := jwt.Signed(signer).Claims(map[string]any{
			"nonce": v.nonce.Load(), "iat": now.Add(-v.backdating).Unix(), "exp": now.Add(mockTokenLifetime).Unix(),
		}).Serialize()
		// expires_in is the lifetime of the access token, which can exceed that of the ID token.
		_ = json.NewEncoder(writer).Encode(map[string]any{"access_token": "a", "refresh_token": "r", "id_token": idToken, "expires_in": 5000})
	}
}

func (v *mockVendor) serveAuthorization(writer http.ResponseWriter, request *http.Request) {
	v.nonce.Store(request.FormValue("nonce"))
	v.requestedScopes.Store(request.FormValue("scope"))
	redirectURI, result := request.FormValue("redirect_uri"), url.Values{"state": {request.FormValue("state")}, "code": {"c"}}
	for scope := range strings.FieldsSeq(request.FormValue("scope")) {
		if v.supportedScopes != nil && !slices.Contains(v.supportedScopes, scope) {
			result.Set("error", "invalid_scope")
		}
	}
	if v.redirectURIs != nil && !slices.Contains(v.redirectURIs, redirectURI) {
		result.Set("error", "unregistered_redirect_uri") // A real provider shows this in the browser.
	}
	http.Redirect(writer, request, redirectURI+"?"+result.Encode(), http.StatusFound)
}

// signIn runs the browser flow with the default scopes.
func (v *mockVendor) signIn(t *testing.T) (*Store, error) {
	server := httptest.NewServer(v)
	t.Cleanup(server.Close)
	defaults := &config.OIDC{}
	defaults.SetDefaults()
	store := &Store{path: filepath.Join(t.TempDir(), "login.json")}
	return store, store.SignIn(t.Context(), Options{
		Settings:   oidc.Settings{Issuer: server.URL, ClientID: "grantd", Scopes: defaults.Scopes, PublicClientSecret: v.clientSecret},
		CheckToken: func(string) error { return nil },
		ShowURL: func(pageURL, _ string) {
			response, err := http.Get(pageURL)
			testutil.RequireNoError(t, err)
			response.Body.Close()
		},
	})
}

// Entra ID sets iat five minutes before the token's issue.
func TestStoredExpiryIsThatOfTheToken(t *testing.T) {
	for name, vendor := range map[string]*mockVendor{
		"backdated":                    {backdating: 5 * time.Minute},
		"backdated, host clock ahead":  {backdating: 5 * time.Minute, clockOffset: -48 * time.Hour},
		"backdated, host clock behind": {backdating: 5 * time.Minute, clockOffset: 48 * time.Hour},
		"no Date header":               {omitsDateHeader: true, clockOffset: 48 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			start := time.Now()
			store, err := vendor.signIn(t)
			testutil.RequireNoError(t, err)
			for _, step := range []string{"sign-in", "refresh"} {
				stored, err := store.loadRecord()
				testutil.RequireNoError(t, err)
				if remaining := time.Until(
					stored.ExpiresAt,
				); remaining > mockTokenLifetime ||
					stored.ExpiresAt.Sub(start) < mockTokenLifetime-time.Second {
					t.Errorf("after the %s, the token is assumed valid for %s; expected %s", step, remaining, mockTokenLifetime)
				}
				makeRefreshDue(t, store, 0)
				_, err = store.NewTokenSource()(t.Context())
				testutil.RequireNoError(t, err)
			}
		})
	}
}

func TestOfflineAccessIsRequestedUnlessTheProviderLacksIt(t *testing.T) {
	for expected, vendors := range map[string][]*mockVendor{
		"openid email profile":                {{supportedScopes: []string{"openid", "email", "profile"}}},
		"openid email profile offline_access": {{}, {supportedScopes: []string{"openid", "email", "profile", "offline_access"}}},
	} {
		for _, vendor := range vendors {
			if _, err := vendor.signIn(t); err != nil || vendor.requestedScopes.Load() != expected {
				t.Errorf("with the supported scopes %q: got error %v and the scopes %q; expected %q",
					vendor.supportedScopes, err, vendor.requestedScopes.Load(), expected)
			}
		}
	}
}

// Google demands the secret of a desktop client, although that is public.
func TestPublicClientSecretIsSentAtSignInAndRefresh(t *testing.T) {
	store, err := (&mockVendor{clientSecret: "published"}).signIn(t)
	testutil.RequireNoError(t, err)
	makeRefreshDue(t, store, 0)
	_, err = store.NewTokenSource()(t.Context())
	testutil.RequireNoError(t, err)
}

// Dex accepts any loopback port only for a public client without redirect URIs.
func TestDocumentedDexClientAcceptsAnyLoopbackPort(t *testing.T) {
	match := regexp.MustCompile("(?ms)^```yaml\n(staticClients:.*?)^```").FindStringSubmatch(testutil.ReadFile(t, "../../../docs/sign-in.md"))
	if match == nil {
		t.Fatal("docs/sign-in.md has no staticClients block")
	}
	var dex struct {
		Clients []struct {
			IsPublic     bool     `yaml:"public"`
			RedirectURIs []string `yaml:"redirectURIs"`
		} `yaml:"staticClients"`
	}
	testutil.RequireNoError(t, yaml.Unmarshal([]byte(match[1]), &dex))
	testutil.RequireEqual(t, "the first client is public", dex.Clients[0].IsPublic, true)
	_, err := (&mockVendor{redirectURIs: dex.Clients[0].RedirectURIs}).signIn(t)
	testutil.RequireNoError(t, err)
}
