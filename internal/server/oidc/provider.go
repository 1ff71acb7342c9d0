// Package oidc is grantd's side of OpenID Connect: it turns a bearer token into a
// caller, and holds the parts of the authorization code flow that the console and
// `grantd login` share.
//
// A Verifier reads no wall clock. It proves that the provider signed a token for this
// cluster, and copies the token's validity into the caller, which the replica
// judges by cluster time. A verified token can therefore be cached without a
// lifetime: only a change or the age of the provider's keys invalidates it.
// journal/decisions/sign-in.md has the alternatives.
package oidc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"polaris.example/grantd/internal/config"
)

// requestTimeout limits each request to the provider.
const requestTimeout = 10 * time.Second

// Provider is the content of an issuer's discovery document.
type Provider struct {
	Endpoint      oauth2.Endpoint `json:"-"`
	KeysURL       string          `json:"jwks_uri"`
	RevocationURL string          `json:"revocation_endpoint"`
	// SupportedScopes is optional, and need not list scopes that the standard does not define.
	SupportedScopes []string `json:"scopes_supported"`
}

// SelectScopes returns scopes without offline_access if the provider lists its scopes and lacks
// that one. Google refuses the whole request otherwise, and issues refresh tokens without it.
func (p *Provider) SelectScopes(scopes []string) []string {
	if len(p.SupportedScopes) == 0 || slices.Contains(p.SupportedScopes, gooidc.ScopeOfflineAccess) {
		return scopes
	}
	return slices.DeleteFunc(slices.Clone(scopes), func(scope string) bool { return scope == gooidc.ScopeOfflineAccess })
}

// Discover fetches the discovery document of issuer with the HTTP client of
// [WithHTTPClient]. It refuses endpoints that would carry secrets or keys in clear text.
func Discover(ctx context.Context, issuer string) (*Provider, error) {
	if err := config.ValidateSecureURL("the issuer", issuer); err != nil {
		return nil, err
	}
	document, err := gooidc.NewProvider(ctx, issuer)
	if err != nil {
		return nil, fmt.Errorf("discover the identity provider %s: %w", issuer, err)
	}
	provider := &Provider{Endpoint: document.Endpoint()}
	problems := []error{document.Claims(provider)}
	for _, endpoint := range []string{
		provider.KeysURL, provider.RevocationURL, provider.Endpoint.AuthURL, provider.Endpoint.TokenURL,
		provider.Endpoint.DeviceAuthURL,
	} {
		if endpoint != "" {
			problems = append(problems, config.ValidateSecureURL("an endpoint of "+issuer, endpoint))
		}
	}
	return provider, errors.Join(problems...)
}

// NewHTTPClient returns a client for a provider. It trusts the authorities in
// caFile, or the system's if caFile is empty.
func NewHTTPClient(caFile string) (*http.Client, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	// Without pings, every later request would reuse an HTTP/2 connection that has fallen silent.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: requestTimeout, PingTimeout: requestTimeout}
	if caFile != "" {
		content, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(content) {
			return nil, fmt.Errorf("%s contains no PEM certificate", caFile)
		}
	}
	return &http.Client{Transport: transport, Timeout: requestTimeout}, nil
}

// WithHTTPClient makes [Discover] and the oauth2 package use httpClient.
func WithHTTPClient(ctx context.Context, httpClient *http.Client) context.Context {
	return gooidc.ClientContext(ctx, httpClient)
}

// Settings is what a client needs in order to sign in. A replica serves it to anonymous callers at [SettingsPath].
type Settings struct {
	Issuer   string   `json:"issuer"`
	ClientID string   `json:"client_id"`
	Scopes   []string `json:"scopes"`
	// PublicClientSecret is empty unless the provider demands a secret from public clients.
	PublicClientSecret string `json:"public_client_secret,omitempty"`
}

// SettingsPath is the URL path of a replica's [Settings].
const SettingsPath = "/v1/sign-in"
