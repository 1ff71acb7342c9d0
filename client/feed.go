package client

import (
	"context"
	"errors"
	"net"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/wire/directstream"
)

const (
	// feedReturnDelay is about how long a preferred replica must have worked before a feed moves to it.
	feedReturnDelay = 30 * time.Second
	// The delay doubles with each feed that the replica has had, up to maxFeedReturnShift times,
	// because it may answer checks and refuse feeds.
	maxFeedReturnShift = 6
)

// feedConnection reports why the client has closed it.
type feedConnection struct {
	net.Conn
	ctx context.Context
}

func (c feedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if err != nil && errors.Is(context.Cause(c.ctx), directstream.ErrFeedMoved) {
		err = directstream.ErrFeedMoved
	}
	return byteCount, err
}

// DialFeed connects to the change feed of a replica in the client's site, other than failedAddress if there is one. The connection
// closes when ctx ends, when the client replaces its other connections, or when a preferred replica has returned.
//
// Each client ranks the replicas in a random order of its own, and uses the first that works. The
// feeds of many clients are thus spread evenly, also after a replica has returned or has been added.
//
// It exists for package localcheck. The protocol on the connection is not part of the API.
func (c *Client) DialFeed(ctx context.Context, failedAddress string) (connection net.Conn, address string, err error) {
	if c.config.Site == "" {
		return nil, "", newInvalidError("Site", "is required for local answers, which need a replica in the same site")
	}
	parent := c.router.selectFeedReplica(failedAddress)
	if parent == nil {
		return nil, "", newError(ReasonUnreachable, "no replica is known in site %q", c.config.Site)
	}
	parent.feedCount.Add(1)
	ctx, cancel := context.WithCancelCause(ctx)
	unregister := context.AfterFunc(*c.certificateLifetime.Load(), func() { cancel(nil) })
	context.AfterFunc(ctx, func() { unregister() })
	dialed, err := c.dialDirect(ctx, parent.address, directstream.FeedProtocol)
	if dialed == nil {
		if cancel(nil); err == nil {
			err = newError(ReasonUnreachable, "%s has no change feed: it runs an earlier release, or a proxy terminates TLS", parent.address)
		}
		return nil, parent.address, err
	}
	go func() {
		if c.router.waitForPreferredReplica(ctx, parent) {
			cancel(directstream.ErrFeedMoved)
		}
	}()
	return feedConnection{dialed.Conn, ctx}, parent.address, nil
}

// selectFeedReplica returns nil if the own site has no replica. A replica that is still connecting counts as working.
func (r *router) selectFeedReplica(failedAddress string) (best *replica) {
	now := readClock()
	getPenalty := func(member *replica) int {
		if member.address == failedAddress {
			return 2
		} else if member.isRefusing() || member.getStall(now) >= maxReadyStall {
			return 1
		}
		return 0
	}
	for _, member := range *r.replicas.Load() {
		if member.isLocal.Load() && (best == nil || getPenalty(member) < getPenalty(best) ||
			getPenalty(member) == getPenalty(best) && member.feedRank < best.feedRank) {
			best = member
		}
	}
	return best
}

// waitForPreferredReplica returns true once a replica that ranks before parent has worked for its delay, and false when ctx ends.
func (r *router) waitForPreferredReplica(ctx context.Context, parent *replica) bool {
	var candidate *replica
	var dueAt time.Duration
	for wait.Sleep(ctx, heartbeatInterval) == nil {
		switch best, now := r.selectFeedReplica(""), readClock(); {
		case best == nil || best.feedRank >= parent.feedRank || !best.isWorking(now):
			candidate = nil
		case best != candidate:
			candidate, dueAt = best, now+addJitter(feedReturnDelay<<min(best.feedCount.Load(), maxFeedReturnShift))
		case now >= dueAt:
			return true
		}
	}
	return false
}
