package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/wait"
)

// takeoverPollInterval bounds how long the sockets stay unserved after the agent that had them has ended.
const takeoverPollInterval = 100 * time.Millisecond

// roleCheckTimeout bounds the wait for a running agent that is paused.
const roleCheckTimeout = 5 * time.Second

// socketTakeover moves the callers of a running agent to this one.
type socketTakeover struct {
	grpcSocket, httpSocket *agent.SharedSocket
	// linkPath is AgentOptions.TakeoverLink.
	linkPath string
	// httpAddress leads to the agent that has the sockets.
	httpAddress agent.Address
}

func newSocketTakeover(ctx context.Context, options AgentOptions, mode fs.FileMode) (*socketTakeover, error) {
	grpcSocket, err := options.GRPCListen.ListenShared(ctx, mode)
	if err != nil {
		return nil, fmt.Errorf("--grpc-listen: %w", err)
	}
	httpSocket, err := options.HTTPListen.ListenShared(ctx, mode)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("--http-listen: %w", err), grpcSocket.Close())
	}
	return &socketTakeover{
		grpcSocket: grpcSocket, httpSocket: httpSocket, linkPath: options.TakeoverLink, httpAddress: options.HTTPListen,
	}, nil
}

// maintainPaths runs until ctx ends. It takes the paths over once sdk is ready and checkRole passes, and whenever no agent serves them.
func (t *socketTakeover) maintainPaths(ctx context.Context, sdk *client.Client, logger *slog.Logger) {
	hasTakenOver, lastFailure := false, ""
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, takeoverPollInterval) {
		err := errors.Join(t.grpcSocket.RestorePath(ctx), t.httpSocket.RestorePath(ctx))
		if !hasTakenOver && sdk.GetReadiness() == nil {
			if err = t.checkRole(ctx, sdk); err == nil {
				err = t.takeOverPaths()
			}
			hasTakenOver = err == nil
		}
		if err == nil {
			lastFailure = ""
		} else if err.Error() != lastFailure {
			lastFailure = err.Error()
			logger.Error("cannot take over the sockets", "error", err)
		}
	}
}

func (t *socketTakeover) takeOverPaths() error {
	if err := errors.Join(t.grpcSocket.TakeOverPath(), t.httpSocket.TakeOverPath()); err != nil {
		return err
	}
	return t.httpSocket.CreateSymlink(t.linkPath)
}

// checkRole returns an error if the running agent can check other subjects, and this one cannot. Neither needs a role to check its own.
func (t *socketTakeover) checkRole(ctx context.Context, sdk *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, roleCheckTimeout)
	defer cancel()
	identity, err := sdk.WhoAmI(ctx)
	if err != nil || agent.CanCheckOthers(identity.GetRoles()) {
		return err
	}
	if running, _ := agent.GetStatus(ctx, t.httpAddress); agent.CanCheckOthers(running.Roles) {
		return fmt.Errorf("%q has no role to check other subjects, unlike the running agent's %q", identity.GetSubject(), running.Subject)
	}
	return nil
}
