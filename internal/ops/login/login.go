// Package login obtains, stores and refreshes the ID token of a person who uses
// the command line. It verifies no token: the cluster does.
package login

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"golang.org/x/oauth2"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/server/oidc"
)

const (
	callbackPath      = "/callback"
	settingsTimeout   = 3 * time.Second
	maxSettingsBytes  = 64 << 10
	readHeaderTimeout = 10 * time.Second
)

// FetchSettings asks the replicas at httpURLs, in turn, how to sign in.
func FetchSettings(ctx context.Context, tlsConfig *tls.Config, httpURLs []string) (settings oidc.Settings, err error) {
	httpClient := &http.Client{Timeout: settingsTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	for _, httpURL := range httpURLs {
		if settings, err = fetchNodeSettings(ctx, httpClient, httpURL); err == nil {
			break
		}
	}
	return settings, err
}

func fetchNodeSettings(ctx context.Context, httpClient *http.Client, httpURL string) (settings oidc.Settings, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, httpURL+oidc.SettingsPath, nil)
	if err != nil || request.URL.Scheme != "https" {
		return settings, fmt.Errorf("the node's URL is %q, expected https://HOST:PORT", httpURL)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return settings, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return settings, fmt.Errorf(`GET %s: %s; sign-in needs the section "oidc" in the node's configuration`, request.URL, response.Status)
	}
	return settings, json.NewDecoder(io.LimitReader(response.Body, maxSettingsBytes)).Decode(&settings)
}

// Options configures [Store.SignIn].
type Options struct {
	oidc.Settings
	// ProviderCAFile is an absolute path, or empty for the system's authorities.
	ProviderCAFile string
	// UseDeviceFlow lets the person sign in with a browser on another machine.
	UseDeviceFlow bool
	// Reauthenticates makes the provider ask for the credentials even if it has a session.
	Reauthenticates bool
	// CallbackPort is the loopback port of the browser flow; 0 picks a free one.
	CallbackPort int
	// ShowURL presents the page to open. userCode is set in the device flow.
	ShowURL func(pageURL, userCode string)
	// CheckToken is called before the token is stored, and can refuse it.
	CheckToken func(idToken string) error
}

// SignIn runs the browser flow or the device flow until ctx ends, and stores the tokens.
func (s *Store) SignIn(ctx context.Context, options Options) error {
	stored := &record{Settings: options.Settings, CAFile: s.caFile, ProviderCAFile: options.ProviderCAFile}
	connection, err := stored.connectProvider(ctx)
	if err != nil {
		return err
	}
	runFlow := runBrowserFlow
	if options.UseDeviceFlow {
		runFlow = runDeviceFlow
	}
	tokens, err := runFlow(oidc.WithHTTPClient(ctx, connection.httpClient), connection.client, options)
	if err != nil {
		return err
	}
	if err := stored.setTokens(tokens, connection.dates.latestDate); err != nil {
		return err
	}
	if err := options.CheckToken(stored.IDToken); err != nil {
		return err
	}
	return s.withLock(func() error {
		previous, replaced := s.findFile(), &record{}
		if previous != "" && config.ReadJSON(previous, replaced) == nil {
			if previous != s.path {
				for _, signIn := range append([]*record{replaced}, replaced.Replaced...) {
					signIn.IDToken = "" // It may be that of another cluster.
				}
			}
			stored.addReplaced(replaced)
		}
		if err := s.saveRecord(stored); err != nil || previous == "" || previous == s.path {
			return err
		}
		return durable.RemoveFile(previous)
	})
}

// runBrowserFlow receives the provider's redirect on a loopback port, as in RFC 8252.
func runBrowserFlow(ctx context.Context, client *oauth2.Config, options Options) (*oauth2.Token, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(options.CallbackPort)))
	if err != nil {
		return nil, err
	}
	client.RedirectURL = "http://" + listener.Addr().String() + callbackPath
	flow, callbacks := oidc.NewCodeFlow(), make(chan url.Values, 1)
	server := &http.Server{
		ReadHeaderTimeout: readHeaderTimeout,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			// Any local process or web page can reach the port, and must not be able to end the flow.
			if request.URL.Path != callbackPath || !flow.MatchesCallback(request.URL.Query()) {
				http.NotFound(writer, request)
				return
			}
			const message = "Close this tab. The terminal shows the result of the sign-in.\n"
			writer.Header().Set("Content-Length", strconv.Itoa(len(message)))
			_, _ = io.WriteString(writer, message) // The code is usable even if the browser is gone.
			_ = http.NewResponseController(writer).Flush()
			select {
			case callbacks <- request.URL.Query():
			default:
			}
		}),
	}
	go func() { _ = server.Serve(listener) }() // It ends with Close.
	defer server.Close()

	options.ShowURL(flow.GetAuthorizationURL(client, oidc.ListSignInOptions(options.Reauthenticates)...), "")
	select {
	case query := <-callbacks:
		return flow.RedeemCode(ctx, client, query)
	case <-ctx.Done():
		return nil, fmt.Errorf("the browser did not return to %s: %w", client.RedirectURL, context.Cause(ctx))
	}
}

// runDeviceFlow follows RFC 8628.
func runDeviceFlow(ctx context.Context, client *oauth2.Config, options Options) (*oauth2.Token, error) {
	if client.Endpoint.DeviceAuthURL == "" {
		return nil, errors.New("the identity provider does not offer the device flow")
	}
	authorization, err := client.DeviceAuth(ctx, oidc.ListSignInOptions(options.Reauthenticates)...)
	if err != nil {
		return nil, fmt.Errorf("start the device flow: %w", err)
	}
	options.ShowURL(authorization.VerificationURI, authorization.UserCode)
	tokens, err := client.DeviceAccessToken(ctx, authorization)
	if err != nil {
		return nil, fmt.Errorf("finish the device flow: %w", err)
	}
	return tokens, nil
}
