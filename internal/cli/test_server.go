package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/dev/testserver"
	"polaris.example/grantd/internal/ops/importer"
)

const loopbackHost = "127.0.0.1"

func newTestServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "test-server",
		Short: "Serve the API from memory, for an application's tests",
		Long: `Serve the API from memory, for an application's tests. It stores nothing and authenticates nobody.

Once it is ready, it prints one line of JSON with http_url and grpc_address. Neither uses TLS.
A caller is an admin, unless it sends a header such as "Authorization: Bearer subject=user:alice&group=sre".
POST /test/advance-time with {"duration": "900s"} moves the server's time forward.`,
		Example: "  grantd test-server --listen 127.0.0.1:0 --seed grants.jsonl",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	httpAddress := flags.String(
		"listen",
		loopbackHost+":7480",
		"the `HOST:PORT` of the JSON API; no host means loopback, and port 0 a free port",
	)
	grpcAddress := flags.String("grpc-listen", loopbackHost+":0", "the `HOST:PORT` of the gRPC API")
	seedPath := flags.String(
		"seed",
		"",
		"start with the writes in `FILE`: JSON Lines as for batch, *.csv as for import, or *.yaml as for apply",
	)
	var format importer.Format
	configureFormat := addRowFormatFlags(flags, &format)
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, stop := withStopSignals(command)
		defer stop()
		if err := configureFormat(); err != nil {
			return err
		}
		httpListener, err := listenForTests(ctx, "--listen", *httpAddress)
		if err != nil {
			return err
		}
		defer httpListener.Close()
		grpcListener, err := listenForTests(ctx, "--grpc-listen", *grpcAddress)
		if err != nil {
			return err
		}
		defer grpcListener.Close()
		server, err := testserver.New(slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelError})))
		if err != nil {
			return err
		}
		if *seedPath != "" {
			if err := server.LoadSeed(ctx, *seedPath, format); err != nil {
				return fmt.Errorf("--seed %s: %w", *seedPath, err)
			}
		}
		fmt.Fprintln(command.ErrOrStderr(), "This server is for tests only: it stores nothing, and whoever can connect is an admin.")
		addresses := map[string]string{"http_url": "http://" + httpListener.Addr().String(), "grpc_address": grpcListener.Addr().String()}
		if err := json.NewEncoder(command.OutOrStdout()).Encode(addresses); err != nil {
			return err
		}
		return server.Serve(ctx, grpcListener, httpListener)
	}
	return command
}

// listenForTests takes an address without a host for a loopback address.
func listenForTests(ctx context.Context, flagName, address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("%s is %q, expected HOST:PORT such as 127.0.0.1:7480", flagName, address)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(cmp.Or(host, loopbackHost), port))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	return listener, nil
}
