package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/integration/console"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/oidc"
	"polaris.example/grantd/internal/server/service"
)

const (
	devConsoleTimeout        = time.Minute
	maxDevConsoleConnections = 128
)

// newServerWithConsole returns a server that accepts the bearer tokens that
// settings configure, and serves the console. What it starts stops when ctx ends.
func newServerWithConsole(
	ctx context.Context,
	replica service.Replica,
	settings *config.Config,
	options server.Options,
) (*server.Server, error) {
	verifiers, err := oidc.NewVerifierSet(settings.OIDC, settings.ServiceAccountIssuers, settings.TokenIssuers, options.Logger)
	if err != nil {
		return nil, err
	}
	var signIn console.SignIn = console.NoSignIn{}
	if settings.OIDC != nil {
		if signIn, err = console.NewOIDCSignIn(settings.OIDC, verifiers[0]); err != nil {
			return nil, err
		}
	}
	startVerifiers(ctx, verifiers, settings.DataDirectory, replica.GetTimeBounds, &options)
	api, err := server.NewForReplica(replica, options)
	if err != nil {
		return nil, err
	}
	api.HTTP.HandlePages(console.Path, console.New(api.API.NewLocalConnection, signIn))
	if provider := settings.OIDC; provider != nil {
		api.HTTP.HandleDiscovery(oidc.SettingsPath, func(*http.Request) any {
			return oidc.Settings{
				Issuer: provider.Issuer, ClientID: provider.ClientID, Scopes: provider.Scopes,
				PublicClientSecret: provider.PublicClientSecret,
			}
		})
	}
	if settings.DevConsole.Listen != "" {
		err = startDevConsole(ctx, api, settings, options.Logger)
	}
	return api, err
}

// startDevConsole serves a second console on a listener of its own, so the API's listeners never accept its sign-in.
func startDevConsole(ctx context.Context, api *server.Server, settings *config.Config, logger *slog.Logger) error {
	signIn, err := console.NewDevSignIn(settings)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", settings.DevConsole.Listen)
	if err != nil {
		return fmt.Errorf("--dev-console: %w", err)
	}
	listener = netutil.LimitListener(listener, maxDevConsoleConnections)
	logger.Warn("serving the dev console, at which anyone with its key can be any subject", "address", listener.Addr().String())
	httpServer := &http.Server{
		Handler:      console.New(api.API.NewLocalConnection, signIn),
		ReadTimeout:  devConsoleTimeout,
		WriteTimeout: devConsoleTimeout,
	}
	go func() { _ = httpServer.Serve(listener) }() // It ends with Close.
	context.AfterFunc(ctx, func() { _ = httpServer.Close() })
	return nil
}
