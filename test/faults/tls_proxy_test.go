package faults

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/test/harness"
)

// newTLSProxy returns a client.Config.Dial that terminates TLS and offers only HTTP/2.
// It calls the replica with clientTLS.
func newTLSProxy(t *testing.T, cluster *devcluster.Cluster, clientTLS *tls.Config) func(context.Context, string) (net.Conn, error) {
	settings, err := config.Load(deployment.Deployment(cluster.Directory).GetConfigPath(voters[0]))
	harness.RequireNoError(t, err)
	certificate, err := tls.LoadX509KeyPair(settings.ServerCertFile, settings.ServerKeyFile)
	harness.RequireNoError(t, err)
	serverTLS := &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2"}, SessionTicketsDisabled: true}
	clientTLS = clientTLS.Clone()
	clientTLS.NextProtos = serverTLS.NextProtos
	return func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		clientEnd, proxyEnd := net.Pipe()
		front, back := tls.Server(proxyEnd, serverTLS), tls.Client(socket, clientTLS)
		forward := func(destination, source net.Conn) {
			_, _ = io.Copy(destination, source)
			_, _ = proxyEnd.Close(), socket.Close()
		}
		go forward(front, back)
		go forward(back, front)
		return clientEnd, nil
	}
}
