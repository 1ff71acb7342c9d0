package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/dialer"
	"polaris.example/grantd/internal/base/rawsocket"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire/directstream"
)

// streamTransport carries the messages of one checkStream until its context ends.
type streamTransport interface {
	// sendMessage does not retain message. receiveResponse reports a failure.
	sendMessage(message []byte)
	receiveResponse(response *streamResponse) error
	// getServerKey returns the public key of the server that has sent a response, or nil without TLS.
	getServerKey() []byte
}

// openTransport opens a direct stream, or calls CheckStream where only gRPC reaches the replica.
func (r *replica) openTransport(ctx context.Context) (streamTransport, error) {
	if !r.client.config.UnaryChecks && r.canDialDirectly() {
		if transport, err := r.openDirectTransport(ctx); transport != nil || err != nil {
			return transport, err
		}
	}
	description := grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	call, err := r.connection.Load().NewStream(ctx, &description, pb.PermissionService_CheckStream_FullMethodName)
	return grpcTransport{call}, err
}

// canDialDirectly reports whether the client reaches the endpoint with TLS and without HTTPS_PROXY.
func (r *replica) canDialDirectly() bool {
	config := &r.client.config
	return !config.Plaintext && (config.Dial != nil || !isProxied(r.address))
}

// isDirect reports whether the stream has opened a direct transport.
func (s *checkStream) isDirect() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isDirect := s.transport.(directTransport)
	return isDirect
}

// isProxied reports whether gRPC would reach address through the proxy in HTTPS_PROXY.
func isProxied(address string) bool {
	proxy, err := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
	return proxy != nil || err != nil
}

// tcpDialer is shared, so that a new Client does not repeat a slow DNS lookup.
var tcpDialer dialer.Dialer

// ResolveEndpoints waits, for at most Config.CallTimeout, until DNS has answered for one endpoint. A short-lived
// program calls it first, because its first call counts a replica as unreachable if the lookup takes over 5 s.
func (c *Client) ResolveEndpoints(ctx context.Context) error {
	var addresses []string
	for _, endpoint := range c.config.Endpoints {
		if c.config.Dial != nil || isProxied(endpoint.Address) {
			return nil
		}
		addresses = append(addresses, endpoint.Address)
	}
	ctx, cancel := c.applyCallTimeout(ctx)
	defer cancel()
	if err := tcpDialer.WaitForAnyAddress(ctx, addresses); err != nil {
		return newError(ReasonUnreachable, "%v", err)
	}
	return nil
}

// newGRPCConnection returns an idle connection to the replica.
func (r *replica) newGRPCConnection(options []grpc.DialOption) (*grpc.ClientConn, error) {
	// gRPC uses a proxy only with its own dialer.
	if r.client.config.Dial == nil && !isProxied(r.address) {
		options = append(slices.Clip(options), grpc.WithContextDialer(tcpDialer.DialContext))
	}
	return grpc.NewClient("passthrough:///"+r.address, options...)
}

type grpcTransport struct{ call grpc.ClientStream }

func (t grpcTransport) sendMessage(message []byte) {
	_ = t.call.SendMsg(mem.Copy(message, mem.DefaultBufferPool()))
}

func (t grpcTransport) receiveResponse(response *streamResponse) error {
	return t.call.RecvMsg(response)
}

func (t grpcTransport) getServerKey() []byte {
	server, _ := peer.FromContext(t.call.Context())
	return getServerKey(server.AuthInfo)
}

func getServerKey(authentication credentials.AuthInfo) []byte {
	if info, isTLS := authentication.(credentials.TLSInfo); isTLS {
		return info.State.PeerCertificates[0].RawSubjectPublicKeyInfo
	}
	return nil
}

// directConnection is the connection of a direct stream or a feed.
type directConnection struct {
	net.Conn
	serverKey []byte
}

// openDirectTransport returns nil if the endpoint selects HTTP/2, as a proxy that terminates TLS does.
func (r *replica) openDirectTransport(ctx context.Context) (streamTransport, error) {
	connection, err := r.client.dialDirect(ctx, r.address, directstream.Protocol)
	if connection == nil {
		return nil, err
	}
	return directTransport{directstream.New(connection.Conn), connection.serverKey}, nil
}

// dialDirect opens a connection that lasts until ctx ends, and sends the authorization. It returns nil
// unless the endpoint selects protocol.
func (c *Client) dialDirect(ctx context.Context, address, protocol string) (*directConnection, error) {
	handshakeContext, cancel := context.WithTimeout(ctx, connectionTimeout)
	defer cancel()
	authorization, err := tokenCredentials(c.config.GetToken).getAuthorization(handshakeContext)
	if err != nil {
		return nil, err
	}
	socket, err := c.dialSocket(handshakeContext, address)
	if err != nil {
		return nil, newError(ReasonUnreachable, "%v", err)
	}
	// Closing the TLS connection instead could block on sending its alert.
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	tlsConfig := c.config.TLSConfig.Clone()
	tlsConfig.NextProtos = []string{protocol, "h2"}
	connection, info, err := credentials.NewTLS(tlsConfig).ClientHandshake(handshakeContext, address, socket)
	if err != nil {
		return nil, newError(ReasonUnreachable, "TLS handshake: %v", err)
	}
	if info.(credentials.TLSInfo).State.NegotiatedProtocol != protocol {
		_ = socket.Close()
		return nil, nil
	}
	// The first read reports a failure.
	_ = directstream.New(connection).SendMessage([]byte(authorization))
	return &directConnection{connection, getServerKey(info)}, nil
}

func (c *Client) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	if c.config.Dial != nil {
		return c.config.Dial(ctx, address)
	}
	socket, err := tcpDialer.DialContext(ctx, address)
	return rawsocket.WrapConnection(socket), err
}

type directTransport struct {
	stream    *directstream.Stream
	serverKey []byte
}

func (t directTransport) getServerKey() []byte { return t.serverKey }

func (t directTransport) sendMessage(message []byte) { _ = t.stream.SendMessage(message) }

func (t directTransport) receiveResponse(response *streamResponse) error {
	message, err := t.stream.ReceiveMessage(maxResponseSize)
	if err == nil {
		return response.UnmarshalVT(message)
	}
	if refusal, isRefusal := errors.AsType[*apierror.Error](err); isRefusal {
		return refusal
	}
	return newError(ReasonUnreachable, "%v", err)
}
