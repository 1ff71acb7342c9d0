package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/dev/apiclient"
)

const (
	// maxJSONConnections is per checker and replica. HTTP/1.1 opens one beyond the first only when calls overlap.
	maxJSONConnections = 4
	// maxAgentConnections replaces it for an agent. A Unix socket needs no handshake, so callers use one per concurrent call.
	maxAgentConnections = 64
	// maxStreamCount is a server's limit on the concurrent calls of one gRPC connection.
	maxStreamCount = 1024
	// A fixed flow-control window stops grpc-go from sending a ping with each response.
	windowSize = 1 << 20
)

// plainClient is a generated gRPC client that takes its site's replicas in turn, without retries, failover or hedging.
type plainClient struct {
	connections []*grpc.ClientConn
	queues      []*callQueue
	callCount   atomic.Uint64
}

func connectPlainClient(ctx context.Context, addresses []string, tlsConfig *tls.Config) (*plainClient, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	c := &plainClient{}
	for _, address := range addresses {
		target, security := "unix://"+address, insecure.NewCredentials()
		if tlsConfig != nil {
			target, security = "passthrough:///"+address, credentials.NewTLS(tlsConfig)
		}
		connection, err := grpc.NewClient(target, grpc.WithTransportCredentials(security), grpc.WithNoProxy(),
			grpc.WithStaticStreamWindowSize(windowSize), grpc.WithStaticConnWindowSize(windowSize), grpc.WithDisableRetry())
		if err == nil {
			c.connections = append(c.connections, connection)
			c.queues = append(c.queues, &callQueue{transport: apiclient.NewGRPCTransport(connection), maxCallCount: maxStreamCount})
			_, err = grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		}
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

func (c *plainClient) selectConnection() *grpc.ClientConn {
	return c.connections[c.callCount.Add(1)%uint64(len(c.connections))]
}

func (c *plainClient) selectService() pb.PermissionServiceClient {
	return pb.NewPermissionServiceClient(c.selectConnection())
}

func (c *plainClient) CheckAsync(query client.Query, done func(client.Decision, error)) {
	c.queues[c.callCount.Add(1)%uint64(len(c.queues))].CheckAsync(query, done)
}

func (c *plainClient) Write(ctx context.Context, writes []*pb.Write) ([]*pb.WriteResult, error) {
	response, err := c.selectService().BatchWrite(ctx, &pb.BatchWriteRequest{Writes: writes})
	return response.GetResults(), err
}

func (c *plainClient) GetGrant(ctx context.Context, request *pb.GetGrantRequest) (*pb.GetGrantResponse, error) {
	return c.selectService().GetGrant(ctx, request)
}

func (c *plainClient) Close() (err error) {
	for _, connection := range c.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}

// clientHost is the loopback address of one client, by which a server on this machine can tell its connections from the others'.
type clientHost net.IP

var clientHostCount atomic.Uint32

func newClientHost() clientHost {
	number := clientHostCount.Add(1)
	return clientHost(net.IPv4(127, 1, byte(number>>8), byte(number)))
}

func (h clientHost) dialServer(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	if server, err := netip.ParseAddrPort(address); err == nil && server.Addr().Is4() && server.Addr().IsLoopback() {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IP(h)}
	}
	return dialer.DialContext(ctx, network, address)
}

// jsonChecker is a plain HTTPS client that takes its site's replicas in turn, without failover.
type jsonChecker struct {
	clients   []apiclient.JSONClient
	queues    []*callQueue
	callCount atomic.Uint64
}

func connectJSONChecker(ctx context.Context, urls []string, tlsConfig *tls.Config) (*jsonChecker, error) {
	c, host := &jsonChecker{}, newClientHost()
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for i, url := range urls {
		transport, limit := &http.Transport{TLSClientConfig: tlsConfig.Clone(), DialContext: host.dialServer}, maxJSONConnections
		if tlsConfig == nil {
			transport, limit, url = agent.NewTransport(agent.Address(url)), maxAgentConnections, "http://localhost"
		}
		transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost, transport.DisableCompression = limit, limit, true
		c.clients = append(c.clients, apiclient.JSONClient{BaseURL: url, HTTPClient: &http.Client{Transport: transport}})
		c.queues = append(c.queues, &callQueue{transport: c.clients[i].CallMethod, maxCallCount: limit})
		if _, _, err := c.clients[i].Send(ctx, http.MethodGet, "/healthz", ""); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

func (c *jsonChecker) CheckAsync(query client.Query, done func(client.Decision, error)) {
	c.queues[c.callCount.Add(1)%uint64(len(c.queues))].CheckAsync(query, done)
}

func (c *jsonChecker) Close() error {
	for _, jsonClient := range c.clients {
		jsonClient.HTTPClient.CloseIdleConnections()
	}
	return nil
}
