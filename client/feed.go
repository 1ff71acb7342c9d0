package client

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"

	"polaris.example/grantd/internal/wire/directstream"
)

// DialFeed connects to the change feed of a random replica in the client's site, other than
// failedAddress if there is one. The connection closes when ctx ends, or the client replaces its other connections.
//
// It exists for package localcheck. The protocol on the connection is not part of the API.
func (c *Client) DialFeed(ctx context.Context, failedAddress string) (connection net.Conn, address string, err error) {
	if c.config.Site == "" {
		return nil, "", newInvalidError("Site", "is required for local answers, which need a replica in the same site")
	}
	candidates := slices.DeleteFunc(slices.Clone(*c.router.replicas.Load()), func(r *replica) bool { return !r.isLocal.Load() })
	if len(candidates) > 1 {
		candidates = slices.DeleteFunc(candidates, func(r *replica) bool { return r.address == failedAddress })
	}
	if len(candidates) == 0 {
		return nil, "", newError(ReasonUnreachable, "no replica is known in site %q", c.config.Site)
	}
	address = candidates[rand.IntN(len(candidates))].address
	ctx, cancel := context.WithCancel(ctx)
	unregister := context.AfterFunc(*c.certificateLifetime.Load(), cancel)
	context.AfterFunc(ctx, func() { unregister() })
	connection, err = c.dialDirect(ctx, address, directstream.FeedProtocol)
	if connection == nil && err == nil {
		err = newError(ReasonUnreachable, "%s has no change feed: it runs an earlier release, or a proxy terminates TLS", address)
	}
	return connection, address, err
}
