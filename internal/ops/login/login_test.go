package login

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/server/oidc"
	"polaris.example/grantd/test/oidcprovider"
)

func newOptions(t *testing.T, provider *oidcprovider.Provider) Options {
	settings := provider.NewSettings()
	return Options{
		Settings:   oidc.Settings{Issuer: settings.Issuer, ClientID: settings.ClientID, Scopes: settings.Scopes},
		CheckToken: func(string) error { return nil },
		ShowURL: func(pageURL, _ string) {
			// A callback with another state must not end the flow.
			parsed, _ := url.Parse(pageURL)
			response, err := http.Get(parsed.Query().Get("redirect_uri") + "?state=other&code=x")
			testutil.RequireNoError(t, err)
			response.Body.Close()
			response, err = provider.CompleteBrowserFlow(http.DefaultClient, pageURL, "alice")
			testutil.RequireNoError(t, err)
			response.Body.Close()
		},
	}
}

func signIn(t *testing.T) (*oidcprovider.Provider, *Store) {
	provider, store := oidcprovider.Start(t), &Store{path: filepath.Join(t.TempDir(), "grantd", "login.json")}
	testutil.RequireNoError(t, store.SignIn(t.Context(), newOptions(t, provider)))
	return provider, store
}

// makeRefreshDue returns the record as it was.
func makeRefreshDue(t *testing.T, store *Store, remaining time.Duration) *record {
	stored, err := store.loadRecord()
	testutil.RequireNoError(t, err)
	stored.RefreshAt, stored.ExpiresAt = time.Time{}, time.Now().Add(remaining)
	testutil.RequireNoError(t, store.saveRecord(stored))
	return stored
}

func TestStoreIsPrivateAndSpecificToOneCluster(t *testing.T) {
	_, store := signIn(t)
	for path, expected := range map[string]os.FileMode{store.path: 0o600, filepath.Dir(store.path): 0o700} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != expected {
			t.Errorf("%s: got %v and %v, expected mode %v", path, info, err, expected)
		}
	}
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	paths := map[string]bool{}
	for _, certificate := range []string{"first", "second", "first"} {
		caFile := filepath.Join(t.TempDir(), "ca.crt")
		testutil.RequireNoError(t, os.WriteFile(caFile, []byte(certificate), 0o600))
		opened, err := OpenStore(caFile)
		testutil.RequireNoError(t, err)
		paths[opened.path] = true
	}
	if len(paths) != 2 {
		t.Errorf("two clusters have the stores %v", paths)
	}
}

// A rotation of the certificate authority changes the CA file. Were the sign-in then
// absent, commands would run as the directory's admin, and no logout could revoke it.
func TestSignInIsRefusedButKeptAfterTheCAFileChanges(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	provider, caFile := oidcprovider.Start(t), filepath.Join(t.TempDir(), "ca.crt")
	openWithContent := func(path, content string) *Store {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		store, err := OpenStore(path)
		testutil.RequireNoError(t, err)
		return store
	}
	first := openWithContent(caFile, "old")
	testutil.RequireNoError(t, first.SignIn(t.Context(), newOptions(t, provider)))
	if openWithContent(caFile+".other", "other").HasLogin() {
		t.Error("another cluster has the sign-in")
	}

	second := openWithContent(caFile, "old and new")
	if token, err := second.NewTokenSource()(
		t.Context(),
	); !second.HasLogin() || token != "" || err == nil ||
		!strings.Contains(err.Error(), "has changed") {
		t.Fatalf("got a login: %t and error %v, expected one whose token is refused", second.HasLogin(), err)
	}
	testutil.RequireNoError(t, second.SignIn(t.Context(), newOptions(t, provider)))
	stored := makeRefreshDue(t, second, 0)

	third := openWithContent(caFile, "new")
	warning, err := third.SignOut(t.Context(), func(context.Context, string) error {
		t.Error("the ID token was sent to the cluster of another CA file")
		return nil
	})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the warning", fmt.Sprint(warning),
		"the ID token is deleted but not revoked: the CA file "+caFile+" has changed since the sign-in")
	if first.HasLogin() || third.HasLogin() || stored.refreshTokens(t.Context(), func() {}) == nil {
		t.Error("a sign-in is still usable")
	}
}

func TestConcurrentSourcesRedeemTheRefreshTokenOnce(t *testing.T) {
	provider, store := signIn(t)
	provider.TokenLifetime.Store(int64(2 * time.Hour))
	before := makeRefreshDue(t, store, 0)
	var sources sync.WaitGroup
	for range 8 {
		sources.Go(func() {
			if token, err := store.NewTokenSource()(t.Context()); err != nil || token == before.IDToken {
				t.Errorf("got error %v, expected a new token", err)
			}
		})
	}
	sources.Wait()
	if after, _ := store.loadRecord(); time.Until(after.ExpiresAt).Round(time.Hour) != 2*time.Hour ||
		after.RefreshToken == before.RefreshToken {
		t.Errorf("the refreshed tokens were not stored: they expire at %v", after.ExpiresAt)
	}
}

func TestProviderOutageMattersOnlyAfterExpiry(t *testing.T) {
	provider, store := signIn(t)
	provider.IsDown.Store(true)
	before := makeRefreshDue(t, store, time.Minute)
	if token, err := store.NewTokenSource()(t.Context()); err != nil || token != before.IDToken {
		t.Errorf("got error %v, expected the stored token", err)
	}
	makeRefreshDue(t, store, 0)
	if _, err := store.NewTokenSource()(t.Context()); err == nil || !strings.Contains(err.Error(), "grantd login") {
		t.Errorf("got error %v, expected one that names the remedy", err)
	}
}

func TestSignOutRevokesTheRefreshToken(t *testing.T) {
	_, store := signIn(t)
	stored := makeRefreshDue(t, store, 0)
	var revokedToken string
	warning, err := store.SignOut(t.Context(), func(_ context.Context, idToken string) error {
		revokedToken = idToken
		return nil
	})
	testutil.RequireNoError(t, errors.Join(warning, err))
	testutil.RequireEqual(t, "the revoked ID token", revokedToken, stored.IDToken)
	if store.HasLogin() || stored.refreshTokens(t.Context(), func() {}) == nil {
		t.Error("the sign-in is still usable")
	}
}

func TestRefusedTokenIsNotStored(t *testing.T) {
	store, refusal := &Store{path: filepath.Join(t.TempDir(), "login.json")}, errors.New("refused")
	options := newOptions(t, oidcprovider.Start(t))
	options.CheckToken = func(string) error { return refusal }
	if err := store.SignIn(t.Context(), options); !errors.Is(err, refusal) || store.HasLogin() {
		t.Errorf("got error %v and a stored login: %t", err, store.HasLogin())
	}
}

func TestSignOutAlsoRevokesAReplacedSignIn(t *testing.T) {
	provider, store := signIn(t)
	first := makeRefreshDue(t, store, time.Hour)
	provider.TokenLifetime.Store(int64(2 * time.Hour))
	testutil.RequireNoError(t, store.SignIn(t.Context(), newOptions(t, provider)))
	isRevoked := map[string]bool{}
	warning, err := store.SignOut(t.Context(), func(_ context.Context, idToken string) error {
		isRevoked[idToken] = true
		return nil
	})
	testutil.RequireNoError(t, errors.Join(warning, err))
	if len(isRevoked) != 2 || !isRevoked[first.IDToken] || first.refreshTokens(t.Context(), func() {}) == nil {
		t.Error("a sign-in is still usable")
	}
}
