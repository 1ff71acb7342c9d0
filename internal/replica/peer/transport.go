// Package peer carries messages and transfers between replicas, over TLS 1.3 with
// pinned Ed25519 keys.
//
// Messages flow only from the dialer to the listener, so two nodes never have to
// agree on which connection to keep. Each direction has two channels with a
// connection and a queue each: lease, progress, recovery and urgent messages never wait
// behind Raft appends and batches of writes. A transfer has its own connection.
//
// Delivery is at most once, and in order within a channel. Every protocol above
// retries, so the transport prefers fresh messages to complete ones. Both ends
// send heartbeats, because TCP takes minutes to notice a silent partition and
// seconds to recover from one.
package peer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/dialer"
	"polaris.example/grantd/internal/wire"
)

const (
	// heartbeatInterval is how often each end of a connection shows that it is alive.
	heartbeatInterval = 100 * time.Millisecond
	// readTimeout ends a connection that has received nothing. It allows for one TCP retransmission.
	readTimeout = 750 * time.Millisecond
	// dialInterval separates connection attempts, which overlap: one that
	// started during a partition does not delay the first one after it.
	dialInterval = 150 * time.Millisecond
	// handshakeTimeout covers the three round trips of TCP, TLS and Hello.
	handshakeTimeout = 3 * time.Second
	// idleTimeout ends the connections to a node that nothing is sent to.
	idleTimeout = 30 * time.Second
	// closeTimeout bounds how long Close delivers queued messages.
	closeTimeout = 300 * time.Millisecond
	// logInterval separates warnings about the same node.
	logInterval = 10 * time.Second
)

// Options configures a transport.
type Options struct {
	ClusterID, Node string
	Key             ed25519.PrivateKey
	ListenAddress   string
	// AddressOverrides maps a node's name to the address to dial instead of its peer address.
	AddressOverrides map[string]string
	Logger           *slog.Logger
	// Deliver receives each message, and owns the elements of envelopes. All but the last of those are proposals.
	// It is called concurrently for different senders and channels. Blocking exerts back-pressure on that
	// channel, and also blocks Close.
	Deliver func(from string, envelopes []*wire.Envelope)
	// DeliverExit receives the notice that another node's process has ended.
	DeliverExit func(*wire.ExitNotice)
	// ServeTransfer writes the answer to a request. Its error is reported to the requester.
	ServeTransfer func(writer io.Writer, request *wire.TransferRequest) error
	// Zone is stated to each dialer, and ServeConfirmations takes the confirmation channels that they open.
	Zone               string
	ServeConfirmations ServeConfirmations
}

// Transport is one node's connections. It is safe for concurrent use.
type Transport struct {
	options     Options
	certificate tls.Certificate
	listener    net.Listener
	dialer      dialer.Dialer
	ctx         context.Context // ends every connection
	cancel      context.CancelFunc
	closing     chan struct{}  // closed when Close starts
	senders     sync.WaitGroup // the goroutines that Close lets drain
	receivers   sync.WaitGroup
	// encodersByTransfer has the *transferEncoder of each running transfer, by transferKey.
	encodersByTransfer sync.Map
	unknownLog         rate.Sometimes // limits warnings about connections that name no known node

	mutex       sync.RWMutex
	closed      bool
	remotes     map[string]*remote
	connections map[*connection]struct{}   // all authenticated connections
	inbound     map[inboundKey]*connection // the newest active one of each sender and channel
}

// remote is an entry of the node list.
type remote struct {
	name   string
	ctx    context.Context // ends when the node is removed
	cancel context.CancelFunc
	// Guarded by Transport.mutex.
	address, site string
	keys          [][]byte
	isVoter       bool

	// connectsVoters is false if this node or the remote one is a check replica.
	connectsVoters atomic.Bool

	control, replication *queue
	dialLog, acceptLog   rate.Sometimes
}

// New starts listening. Connections are refused until SetNodes pins their keys.
func New(options Options) (*Transport, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	certificate, err := newCertificate(options.Key)
	if err != nil {
		return nil, err
	}
	listener, err := (&net.ListenConfig{Control: replaceBBR}).Listen(context.Background(), "tcp", options.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	t := &Transport{
		options: options, certificate: certificate, listener: listener, dialer: dialer.Dialer{Control: replaceBBR},
		closing: make(chan struct{}), unknownLog: rate.Sometimes{Interval: logInterval},
		remotes: map[string]*remote{}, connections: map[*connection]struct{}{}, inbound: map[inboundKey]*connection{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.receivers.Go(t.acceptConnections)
	return t, nil
}

// GetAddress returns the address that the transport listens on.
func (t *Transport) GetAddress() string { return t.listener.Addr().String() }

// SetNodes replaces the list of addresses and pinned keys, and closes the
// connections of keys that are no longer pinned. A node is dialed once something is sent to it.
func (t *Transport) SetNodes(nodes []*pb.Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.closed {
		return
	}
	isCheckReplica := slices.ContainsFunc(nodes, func(node *pb.Node) bool { return node.Name == t.options.Node && !node.Voter })
	remotes := make(map[string]*remote, len(nodes))
	for _, node := range nodes {
		r := cmp.Or(remotes[node.Name], t.remotes[node.Name])
		if r == nil {
			r = t.startRemote(node.Name)
		}
		r.address, r.keys = cmp.Or(t.options.AddressOverrides[node.Name], node.PeerAddress), node.PeerKeys
		r.isVoter, r.site = node.Voter, node.Site
		r.connectsVoters.Store(node.Voter && !isCheckReplica)
		remotes[node.Name] = r
	}
	for name, r := range t.remotes {
		if remotes[name] == nil {
			r.cancel()
		}
	}
	t.remotes = remotes
	for c := range t.connections {
		if !t.isPinnedLocked(c.node, c.key) {
			c.cancel(fmt.Errorf("the key of node %q is no longer pinned", c.node))
		}
	}
}

func (t *Transport) startRemote(name string) *remote {
	r := &remote{
		name: name, control: newQueue(maxControlSize), replication: newQueue(maxReplicationSize),
		dialLog: rate.Sometimes{Interval: logInterval}, acceptLog: rate.Sometimes{Interval: logInterval},
	}
	r.ctx, r.cancel = context.WithCancel(t.ctx)
	t.senders.Go(func() { t.runSender(r, wire.Hello_CONTROL, r.control) })
	t.senders.Go(func() { t.runSender(r, wire.Hello_REPLICATION, r.replication) })
	return r
}

func (t *Transport) getRemote(name string) *remote {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.remotes[name]
}

func (t *Transport) isPinnedLocked(node string, key []byte) bool {
	r := t.remotes[node]
	return r != nil && slices.ContainsFunc(r.keys, func(pinned []byte) bool { return bytes.Equal(pinned, key) })
}

// Send queues envelope, which nobody may modify afterwards, and never blocks. The
// message is lost if the node is unknown or unreachable, or if its queue is full.
func (t *Transport) Send(to string, envelope *wire.Envelope) {
	r := t.getRemote(to)
	if r == nil {
		return
	}
	selected, other := r.control, r.replication
	switch envelope.Body.(type) {
	case *wire.Envelope_Raft, *wire.Envelope_Proposal, *wire.Envelope_RelayRequest, *wire.Envelope_RelayedAppend, *wire.Envelope_LinkHeartbeat:
		// A leader change sends all pending proposals at once, which must leave room for leases and acknowledgements.
		if !envelope.Urgent || envelope.GetProposal() != nil && r.control.getSize()+envelope.SizeVT() > maxControlProposalSize {
			selected, other = other, selected
		}
	}
	now := time.Now()
	// Followers exchange only lease messages. Their replication channel stays
	// connected too, so that an election does not begin with a handshake.
	// A check replica takes no part in one.
	if r.connectsVoters.Load() {
		other.markUsed(now)
	}
	if size := envelope.SizeVT(); !selected.pushMessage(message{envelope, size, now}) {
		r.dialLog.Do(func() {
			t.options.Logger.Warn("dropping peer messages: send queue is full", "peer", to, "message_size", size, "limit", selected.maxSize)
		})
	}
}

// Close delivers queued messages for up to closeTimeout, closes all connections,
// and waits until Deliver and ServeTransfer have returned.
func (t *Transport) Close() error {
	t.mutex.Lock()
	wasClosed := t.closed
	t.closed = true
	t.mutex.Unlock()
	if wasClosed {
		return nil
	}
	close(t.closing)
	err := t.listener.Close()
	timer := time.AfterFunc(closeTimeout, t.cancel)
	t.senders.Wait()
	timer.Stop()
	t.cancel()
	t.receivers.Wait()
	return err
}
