package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// serverExpiryMessage identifies that failure of a handshake, of which gRPC keeps only the text.
const serverExpiryMessage = "the server certificate has expired"

// decisionMethods are the unary methods by whose results callers give access.
var decisionMethods = []string{
	pb.PermissionService_Check_FullMethodName, pb.PermissionService_BatchCheck_FullMethodName,
	pb.PermissionService_Explain_FullMethodName, pb.PermissionService_ListSubjects_FullMethodName,
	pb.PermissionService_ListResources_FullMethodName, pb.PermissionService_ListActions_FullMethodName,
}

// refuseExpiredServers returns a copy of config whose handshakes fail after the expiry of the server's certificate.
func refuseExpiredServers(config *tls.Config) *tls.Config {
	if config.VerifyConnection == nil {
		return config // crypto/tls verifies the dates.
	}
	result, readWallClock := config.Clone(), config.Time
	if readWallClock == nil {
		readWallClock = time.Now
	}
	result.VerifyConnection = func(state tls.ConnectionState) error {
		if err := config.VerifyConnection(state); err != nil {
			return err
		}
		now, chain := readWallClock(), state.PeerCertificates
		hasExpired := func(certificate *x509.Certificate) bool { return now.After(certificate.NotAfter) }
		index := slices.IndexFunc(chain, hasExpired)
		// An expired intermediate does not matter if the leaf has a chain without it.
		state.PeerCertificates = slices.DeleteFunc(slices.Clone(chain), hasExpired)
		if index < 0 || index > 0 && config.VerifyConnection(state) == nil {
			return nil
		}
		return fmt.Errorf("%s: %q ended at %s, and the clock of this host shows %s",
			serverExpiryMessage, chain[index].Subject, chain[index].NotAfter.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return result
}

// invokeMethod sends one attempt at a unary call. An expired server gets those that decide no access, on a connection
// of their own: a caller with a wrong clock must be able to revoke, and an operator to renew the certificate.
func (r *replica) invokeMethod(ctx context.Context, sent call, response any, remote *peer.Peer) error {
	method, request := sent.method, sent.request
	if method == pb.PermissionService_BatchWrite_FullMethodName || method == pb.PermissionService_AtomicWrite_FullMethodName {
		ctx = metadata.AppendToOutgoingContext(ctx, model.MaxResponseBytesHeader, strconv.Itoa(maxResponseSize))
	}
	isAbandoned, err := r.invokeOnRoute(ctx, sent, response, remote)
	// The failover of a repeated call makes the next attempt itself, and records that this one may have had an effect.
	for isAbandoned && !sent.isRepeated {
		isAbandoned, err = r.invokeOnRoute(ctx, sent, response, remote)
	}
	if err == nil || remote.Addr != nil || !strings.Contains(err.Error(), serverExpiryMessage) || slices.Contains(decisionMethods, method) {
		return err
	}
	connection, err := r.newGRPCConnection(r.client.expiredServerDialOptions)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(r.lifetime, func() { _ = connection.Close() })()
	return connection.Invoke(ctx, method, request, response, grpc.Peer(remote))
}
