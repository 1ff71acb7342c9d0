package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/wait"
)

// takeoverPollInterval bounds how long the sockets stay unserved after the agent that had them has ended.
const takeoverPollInterval = 100 * time.Millisecond

// socketTakeover moves the callers of a running agent to this one.
type socketTakeover struct {
	grpcSocket, httpSocket *agent.SharedSocket
	// linkPath is AgentOptions.TakeoverLink.
	linkPath string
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
	return &socketTakeover{grpcSocket: grpcSocket, httpSocket: httpSocket, linkPath: options.TakeoverLink}, nil
}

// maintainPaths runs until ctx ends. It takes the paths over once getReadiness returns nil, and whenever no agent serves them.
func (t *socketTakeover) maintainPaths(ctx context.Context, getReadiness func() error, logger *slog.Logger) {
	hasTakenOver, hasFailed := false, false
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, takeoverPollInterval) {
		err := errors.Join(t.grpcSocket.RestorePath(ctx), t.httpSocket.RestorePath(ctx))
		if !hasTakenOver && getReadiness() == nil {
			if err = errors.Join(t.grpcSocket.TakeOverPath(), t.httpSocket.TakeOverPath()); err == nil {
				err = t.httpSocket.CreateSymlink(t.linkPath)
			}
			hasTakenOver = err == nil
		}
		if err != nil && !hasFailed {
			logger.Error("cannot take over the sockets", "error", err)
		}
		hasFailed = err != nil
	}
}
