package login

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/oauth2"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/server/oidc"
)

const (
	// maxRefreshMargin is how long before its expiry a token is replaced.
	maxRefreshMargin = 2 * time.Minute
	// refreshRetryDelay applies after a failed refresh, while the token is still valid.
	refreshRetryDelay = 15 * time.Second
	// maxRefreshWait is how long a call waits for a refresh while the stored token is still valid.
	maxRefreshWait = 2 * time.Second
)

// providerConnection is a discovered provider and the means to call it.
type providerConnection struct {
	httpClient    *http.Client
	dates         *dateRecorder
	client        *oauth2.Config
	revocationURL string
}

func (r *record) connectProvider(ctx context.Context) (*providerConnection, error) {
	httpClient, err := oidc.NewHTTPClient(r.ProviderCAFile)
	if err != nil {
		return nil, err
	}
	provider, err := oidc.Discover(oidc.WithHTTPClient(ctx, httpClient), r.Issuer)
	if err != nil {
		return nil, err
	}
	client := &oauth2.Config{
		ClientID: r.ClientID, ClientSecret: r.PublicClientSecret, Scopes: provider.SelectScopes(r.Scopes), Endpoint: provider.Endpoint,
	}
	client.Endpoint.AuthStyle = oauth2.AuthStyleInParams // Basic authentication needs a secret.
	dates := &dateRecorder{next: httpClient.Transport}
	httpClient.Transport = dates
	return &providerConnection{httpClient: httpClient, dates: dates, client: client, revocationURL: provider.RevocationURL}, nil
}

// setTokens takes a response of the token endpoint that has just arrived, and its Date header.
func (r *record) setTokens(tokens *oauth2.Token, responseDate time.Time) error {
	r.RefreshToken = tokens.RefreshToken
	idToken, claims, err := oidc.GetIDToken(tokens)
	if err != nil {
		return err
	}
	if claims.IssuedAt == nil || claims.Expiry == nil {
		return errors.New(`the identity provider's ID token lacks the claim "iat" or "exp"`)
	}
	// providerTime is the provider's clock at the arrival. iat is only a lower bound: Entra ID
	// backdates it by five minutes. A date after the expiry comes from a proxy with a wrong clock.
	providerTime := claims.IssuedAt.Time()
	if responseDate.After(providerTime) && responseDate.Before(claims.Expiry.Time()) {
		providerTime = responseDate
	}
	// Both are truncated to whole seconds.
	lifetime := claims.Expiry.Time().Sub(providerTime) - time.Second
	if idToken != r.IDToken {
		r.addReplaced(&record{IDToken: r.IDToken, ExpiresAt: r.ExpiresAt})
	}
	r.IDToken, r.ExpiresAt = idToken, time.Now().Add(lifetime).Round(0)
	r.RefreshAt = r.ExpiresAt.Add(-min(maxRefreshMargin, lifetime/2))
	return nil
}

// refreshTokens calls beforeExchange before the request that can use up the refresh token.
func (r *record) refreshTokens(ctx context.Context, beforeExchange func()) error {
	if r.RefreshToken == "" {
		return errors.New("the identity provider issued no refresh token")
	}
	connection, err := r.connectProvider(ctx)
	if err != nil {
		return err
	}
	beforeExchange()
	tokens, err := connection.client.TokenSource(
		oidc.WithHTTPClient(ctx, connection.httpClient),
		&oauth2.Token{RefreshToken: r.RefreshToken},
	).Token()
	if err != nil {
		return err
	}
	return r.setTokens(tokens, connection.dates.latestDate)
}

// NewTokenSource returns a function for client.Config.GetToken. It returns the
// stored ID token, and refreshes it shortly before it expires.
func (s *Store) NewTokenSource() func(context.Context) (string, error) {
	// lock is a mutex whose wait ends with the caller's context.
	lock := make(chan struct{}, 1)
	var refresh *pendingRefresh
	current := &record{}
	return func(ctx context.Context) (string, error) {
		select {
		case lock <- struct{}{}:
			defer func() { <-lock }()
		case <-ctx.Done():
			return "", newRefreshWaitError(ctx)
		}
		if time.Now().Before(current.RefreshAt) {
			return current.IDToken, nil
		}
		// The result of a refresh that ended after the previous call may be outdated by now.
		if refresh == nil || len(refresh.errors) > 0 {
			// A cancelled call must not lose a refresh token that the provider has already rotated.
			refresh = s.startRefresh(context.WithoutCancel(ctx))
		}
		for timeout := time.After(time.Until(refresh.overdueAt)); ; {
			select {
			case err := <-refresh.errors:
				if err == nil {
					current = refresh.result
				}
				refresh = nil
				return current.IDToken, err
			case <-timeout:
				if stored, err := s.loadRecord(); err == nil && time.Until(stored.ExpiresAt) > maxRefreshWait {
					return stored.IDToken, nil
				}
			case <-ctx.Done():
				return "", newRefreshWaitError(ctx)
			}
		}
	}
}

func newRefreshWaitError(ctx context.Context) error {
	return fmt.Errorf("the identity provider has not refreshed the sign-in: %w", context.Cause(ctx))
}

// pendingRefresh is a call of loadCurrentRecord in the background. result is set before errors gets its one value.
type pendingRefresh struct {
	overdueAt time.Time
	result    *record
	errors    chan error
}

func (s *Store) startRefresh(ctx context.Context) *pendingRefresh {
	refresh := &pendingRefresh{overdueAt: time.Now().Add(maxRefreshWait), errors: make(chan error, 1)}
	go func() {
		refresh.errors <- s.withLock(func() (err error) {
			refresh.result, err = s.loadCurrentRecord(ctx)
			return err
		})
	}()
	return refresh
}

// exchanges has a reader for each refresh of this process, from its token request until it has saved the response.
var exchanges sync.RWMutex

// WaitForRefreshes must precede the exit of the process, which would lose a refresh token that the provider has rotated.
func WaitForRefreshes() (hasWaited bool) {
	if hasWaited = !exchanges.TryLock(); hasWaited {
		exchanges.Lock()
	}
	exchanges.Unlock()
	return hasWaited
}

// loadCurrentRecord runs under the lock. It reads the file, because another process may have refreshed it.
func (s *Store) loadCurrentRecord(ctx context.Context) (*record, error) {
	stored, err := s.loadRecord()
	if err != nil || time.Now().Before(stored.RefreshAt) {
		return stored, err
	}
	endExchange := func() {}
	defer func() { endExchange() }()
	if err := stored.refreshTokens(ctx, func() { exchanges.RLock(); endExchange = exchanges.RUnlock }); err != nil {
		remaining := time.Until(stored.ExpiresAt)
		if remaining <= 0 {
			return nil, fmt.Errorf(`the sign-in has expired and cannot be refreshed: %w; run "grantd login"`, err)
		}
		stored.RefreshAt = time.Now().Add(min(refreshRetryDelay, remaining)).Round(0)
	}
	return stored, s.saveRecord(stored)
}

// SignOut deletes the stored tokens. It then calls revokeIDToken, unless that token has expired, and
// asks the provider to revoke the refresh token. The failures of those two are returned as warning.
func (s *Store) SignOut(ctx context.Context, revokeIDToken func(ctx context.Context, idToken string) error) (warning, err error) {
	err = s.withLock(func() error {
		path, stored := cmp.Or(s.findFile(), s.path), &record{}
		loadError := config.ReadJSON(path, stored)
		if err := durable.RemoveFile(path); err != nil {
			return err
		}
		if loadError != nil {
			warning = fmt.Errorf("the tokens are deleted but not revoked: %w", loadError)
			return nil
		}
		if path != s.path {
			revokeIDToken = func(context.Context, string) error {
				return fmt.Errorf("the CA file %s has changed since the sign-in", s.caFile)
			}
		}
		for _, signIn := range append([]*record{stored}, stored.Replaced...) {
			warning = errors.Join(warning, signIn.revokeTokens(ctx, revokeIDToken))
		}
		return nil
	})
	return warning, err
}

func (r *record) revokeTokens(ctx context.Context, revokeIDToken func(context.Context, string) error) (failure error) {
	if r.mayHaveValidIDToken() {
		if err := revokeIDToken(ctx, r.IDToken); err != nil {
			failure = fmt.Errorf("the ID token is deleted but not revoked: %w", err)
		}
	}
	if r.RefreshToken != "" {
		if err := r.revokeRefreshToken(ctx); err != nil {
			failure = errors.Join(failure, fmt.Errorf("the refresh token is deleted but not revoked: %w", err))
		}
	}
	return failure
}

// revokeRefreshToken follows RFC 7009.
func (r *record) revokeRefreshToken(ctx context.Context) error {
	connection, err := r.connectProvider(ctx)
	if err != nil {
		return err
	}
	if connection.revocationURL == "" {
		return errors.New("the identity provider has no revocation endpoint")
	}
	form := url.Values{"token": {r.RefreshToken}, "token_type_hint": {"refresh_token"}, "client_id": {r.ClientID}}
	if r.PublicClientSecret != "" {
		form.Set("client_secret", r.PublicClientSecret)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, connection.revocationURL, strings.NewReader(form.Encode()))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := connection.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("POST %s: %s", connection.revocationURL, response.Status)
	}
	return nil
}
