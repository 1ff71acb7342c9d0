// Package fakereplica runs a replica with fixed answers and a fixed change feed in the test's own
// process. Its forwarded answers differ from its feed, so an answer shows which route a check took.
package fakereplica

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire/directstream"
)

// Timeout only ends a test that would otherwise hang.
const Timeout = 30 * time.Second

// The values of an answer's index, by its route.
const (
	LocalIndex     = 100
	ForwardedIndex = 200
	QuorumIndex    = 300
)

// A forwarded check is allowed for these resources, and gets NO_GRANT for all others.
const (
	AllowedResource = "mail/allowed"
	// ExpiringResource expires expiryDelay after its first check.
	ExpiringResource = "mail/expiring"
	// SlowResource is answered only after that expiry.
	SlowResource = "mail/slow"
	// UnansweredResource is answered only after the SDK's default CheckTimeout.
	UnansweredResource = "mail/unanswered"
)

const (
	expiryDelay     = 300 * time.Millisecond
	unansweredDelay = 4 * time.Second
)

// StartReplica returns the configuration of a client of a new replica.
func StartReplica(t testing.TB) client.Config {
	authority, err := pki.NewAuthority("test")
	testutil.RequireNoError(t, err)
	caFile := filepath.Join(t.TempDir(), "ca.crt")
	testutil.RequireNoError(t, pki.WriteCertificate(caFile, authority.Certificate))
	identity, err := authority.IssueServer()
	testutil.RequireNoError(t, err)
	server := grpc.NewServer(grpc.Creds(feedCredentials{credentials.NewTLS(&tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{identity.Certificate.Raw}, PrivateKey: identity.Key}},
		NextProtos:   []string{directstream.FeedProtocol},
	})}))
	getExpiry := sync.OnceValue(func() time.Time { return time.Now().Add(expiryDelay) })
	pb.RegisterPermissionServiceServer(server, &checkService{getExpiry: getExpiry})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return client.Config{
		Site: "a", Endpoints: []client.Endpoint{{Address: listener.Addr().String(), Site: "a"}},
		CAFile: caFile, DisableDiscovery: true, CheckTimeout: Timeout, SessionGracePeriod: Timeout,
	}
}

// CreateSocketDirectory returns a temporary directory. The path of t.TempDir can be too long for a socket.
func CreateSocketDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("", "grantd-")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return directory
}

// StartWitness returns the socket of a real witness that runs until ctx ends.
func StartWitness(ctx context.Context, t testing.TB) string {
	socketPath := filepath.Join(CreateSocketDirectory(t), "witness.sock")
	go func() { _ = witness.RunCounter(ctx, witness.Options{SocketPath: socketPath}) }()
	return socketPath
}

// feedCredentials serves the change feed in the handshake of a connection that asks for it.
type feedCredentials struct {
	credentials.TransportCredentials
}

func (c feedCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := c.TransportCredentials.ServerHandshake(socket)
	if err == nil && info.(credentials.TLSInfo).State.NegotiatedProtocol == directstream.FeedProtocol {
		stream := directstream.New(connection)
		if _, err := stream.ReceiveMessage(maxMessageSize); err != nil { // The first message is the authorization.
			return nil, nil, err
		}
		return nil, nil, serveFeed(stream)
	}
	return connection, info, err
}
