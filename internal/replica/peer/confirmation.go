package peer

import (
	"context"
	"net"
	"sync"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/wire"
)

const (
	confirmationKeyLabel = "EXPORTER-grantd-confirmation"
	confirmationKeyBytes = 32
)

// ConfirmationChannel describes a connection on which the dialer requests confirmations. After the handshake it carries
// no TLS records, so that another process can take its socket. Its users authenticate their messages with Key.
type ConfirmationChannel struct {
	// Node is at the other end. Zone is the zone that it has stated, and is set only if IsOutbound.
	Node, Zone string
	IsOutbound bool
	// Key is a secret of this connection.
	Key []byte
}

// ServeConfirmations uses socket until that fails or ctx ends. ctx ends when the other node's key is no longer pinned.
type ServeConfirmations func(ctx context.Context, channel ConfirmationChannel, socket net.Conn)

// RunConfirmationChannels keeps one channel to each other node of this node's site until ctx ends, and passes it to serve.
func (t *Transport) RunConfirmationChannels(ctx context.Context, serve ServeConfirmations) {
	var channels sync.WaitGroup
	defer channels.Wait()
	cancelByRemote := map[*remote]context.CancelFunc{}
	for isFirst := true; isFirst || wait.Sleep(ctx, dialInterval) == nil; isFirst = false {
		neighbors := t.listSiteRemotes()
		for r, cancel := range cancelByRemote {
			if !neighbors[r] {
				cancel()
				delete(cancelByRemote, r)
			}
		}
		for r := range neighbors {
			if cancelByRemote[r] == nil {
				var lifetime context.Context
				lifetime, cancelByRemote[r] = context.WithCancel(ctx)
				channels.Go(func() { t.redialConfirmationChannel(lifetime, r, serve) })
			}
		}
	}
}

// listSiteRemotes returns the set of the other nodes of this node's site.
func (t *Transport) listSiteRemotes() map[*remote]bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	self, remotes := t.remotes[t.options.Node], map[*remote]bool{}
	for _, r := range t.remotes {
		if self != nil && r != self && r.site == self.site {
			remotes[r] = true
		}
	}
	return remotes
}

func (t *Transport) redialConfirmationChannel(ctx context.Context, r *remote, serve ServeConfirmations) {
	for isFirst := true; isFirst || wait.Sleep(ctx, dialInterval) == nil; isFirst = false {
		if c, err := t.dialRemote(ctx, r, &wire.Hello{Channel: wire.Hello_CONFIRMATION}); err == nil {
			stop := context.AfterFunc(ctx, func() { c.cancel(nil) })
			c.cancel(c.leaveTLS(true, serve))
			stop()
		}
	}
}

// leaveTLS passes the socket of c to serve. TLS has buffered none of its input, because the
// dialer sends nothing before the end of the handshake, and the listener only replies.
func (c *connection) leaveTLS(isOutbound bool, serve ServeConfirmations) error {
	state := c.ConnectionState()
	key, err := state.ExportKeyingMaterial(confirmationKeyLabel, nil, confirmationKeyBytes)
	if err == nil {
		serve(c.ctx, ConfirmationChannel{Node: c.node, Zone: c.zone, IsOutbound: isOutbound, Key: key}, c.NetConn())
	}
	return err
}
