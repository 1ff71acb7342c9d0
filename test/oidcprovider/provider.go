// Package oidcprovider runs an OpenID provider that this project did not write:
// the example server of github.com/zitadel/oidc, with its login and device pages.
// This package adds only accounts, a groups claim and client registrations.
package oidcprovider

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zitadel/oidc/v3/example/server/exampleop"
	"github.com/zitadel/oidc/v3/example/server/storage"
	"github.com/zitadel/oidc/v3/pkg/oidc"
	"github.com/zitadel/oidc/v3/pkg/op"

	"polaris.example/grantd/internal/config"
)

const (
	// ClientID is a public client for the browser flow on loopback and for the device flow.
	ClientID = "grantd-cli"
	// ConsoleClientID is a confidential client.
	ConsoleClientID = "grantd-console"
	// ConsoleClientSecret is its secret.
	ConsoleClientSecret = "console-secret"
	// Password is the password of every account.
	Password = "test-password"
	// UnverifiedUser is the account whose e-mail address is not verified.
	UnverifiedUser = "unverified"
)

// groupsByUser lists the accounts. The address of each is its name at example.com.
var groupsByUser = map[string][]string{"alice": {"engineers"}, "bob": {"engineers", "sre"}, UnverifiedUser: nil}

// Provider is a running provider on a loopback port.
type Provider struct {
	// Issuer is its URL.
	Issuer string
	// IsDown makes it answer every request with status 503.
	IsDown atomic.Bool
	// TokenDelay is the time.Duration for which a request to the token endpoint waits.
	TokenDelay atomic.Int64
	// TokenLifetime is the time.Duration for which new ID tokens are valid.
	TokenLifetime atomic.Int64
}

// Start runs a provider until the test ends. consoleCallbackURLs are the redirect URIs of ConsoleClientID.
func Start(t testing.TB, consoleCallbackURLs ...string) *Provider {
	server := httptest.NewUnstartedServer(nil)
	p := &Provider{Issuer: "http://" + server.Listener.Addr().String() + "/"}
	p.TokenLifetime.Store(int64(time.Hour))
	clients := map[string]*storage.Client{
		ClientID:        storage.NativeClient(ClientID, "http://127.0.0.1/callback"),
		ConsoleClientID: storage.WebClient(ConsoleClientID, ConsoleClientSecret, consoleCallbackURLs...),
	}
	handler := exampleop.SetupServer(
		p.Issuer,
		extendedStorage{storage.NewStorageWithClients(userStore{}, clients), p},
		slog.New(slog.DiscardHandler),
		false,
	)
	server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/oauth/token" {
			time.Sleep(time.Duration(p.TokenDelay.Load()))
		}
		if p.IsDown.Load() {
			http.Error(writer, "the provider is down", http.StatusServiceUnavailable)
		} else {
			handler.ServeHTTP(writer, request)
		}
	})
	server.Start()
	t.Cleanup(server.Close)
	return p
}

// NewSettings returns a node's settings for this provider, without the console's client.
func (p *Provider) NewSettings() *config.OIDC {
	settings := &config.OIDC{Issuer: p.Issuer, ClientID: ClientID, GroupsClaim: "groups", SharesCertificateGroups: true}
	settings.SetDefaults()
	return settings
}

// CompleteBrowserFlow does what a person does at authorizationURL, and follows the redirect back.
func (p *Provider) CompleteBrowserFlow(httpClient *http.Client, authorizationURL, user string) (*http.Response, error) {
	loginPage, err := httpClient.Get(authorizationURL)
	if err != nil {
		return nil, err
	}
	defer loginPage.Body.Close()
	return httpClient.PostForm(p.Issuer+"login/username",
		url.Values{"id": {loginPage.Request.URL.Query().Get("authRequestID")}, "username": {user}, "password": {Password}})
}

type userStore struct{}

func (userStore) ExampleClientID() string                       { return storage.ServiceUserID }
func (s userStore) GetUserByUsername(name string) *storage.User { return s.GetUserByID(name) }

func (userStore) GetUserByID(name string) *storage.User {
	if _, found := groupsByUser[name]; !found {
		return nil
	}
	return &storage.User{ID: name, Username: name, Password: Password, Email: name + "@example.com", EmailVerified: name != UnverifiedUser}
}

// extendedStorage configures what the example storage has no setting for.
type extendedStorage struct {
	*storage.Storage
	provider *Provider
}

func (s extendedStorage) SetUserinfoFromRequest(
	ctx context.Context,
	userInfo *oidc.UserInfo,
	request op.IDTokenRequest,
	scopes []string,
) error {
	userInfo.AppendClaims("groups", groupsByUser[request.GetSubject()])
	return s.Storage.SetUserinfoFromRequest(ctx, userInfo, request, scopes)
}

func (s extendedStorage) GetClientByClientID(ctx context.Context, clientID string) (op.Client, error) {
	client, err := s.Storage.GetClientByClientID(ctx, clientID)
	return extendedClient{client, s.provider}, err
}

type extendedClient struct {
	op.Client
	provider *Provider
}

func (extendedClient) IDTokenUserinfoClaimsAssertion() bool { return true }

func (c extendedClient) IDTokenLifetime() time.Duration {
	return time.Duration(c.provider.TokenLifetime.Load())
}

func (extendedClient) GrantTypes() []oidc.GrantType {
	return []oidc.GrantType{oidc.GrantTypeCode, oidc.GrantTypeRefreshToken, oidc.GrantTypeDeviceCode}
}
