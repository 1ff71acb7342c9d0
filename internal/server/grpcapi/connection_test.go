package grpcapi

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/eventloop"
	"polaris.example/grantd/internal/server/rpc"
)

// connection estimates the calls from the number of gRPC's reads, which a new version of gRPC could change.
func TestReaderWaitsOncePerSixteenUnaryCalls(t *testing.T) {
	const callCount = 320
	var waitCount atomic.Int32
	clientSide, serverSide := net.Pipe()
	connections, server := rpc.NewConnectionQueue(), grpc.NewServer(grpc.ReadBufferSize(0), grpc.StaticStreamWindowSize(streamWindowBytes))
	healthpb.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(connections) }()
	defer server.Stop()
	connections.AddConnection(&connection{
		Conn: serverSide, reader: serverSide, socket: &authn.Connection{Socket: eventloop.NewSocket(serverSide)}, cancel: func() {},
		paceInput: func(string, admission.Class) { waitCount.Add(1) },
	})
	client, err := grpc.NewClient("passthrough:pipe", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return clientSide, nil }))
	testutil.RequireNoError(t, err)
	defer client.Close()
	for range callCount {
		_, err := healthpb.NewHealthClient(client).Check(t.Context(), &healthpb.HealthCheckRequest{})
		testutil.RequireNoError(t, err)
	}
	if actual, expected := waitCount.Load(), int32(callCount/16); actual < expected || actual > expected+1 {
		t.Errorf("the reader waited %d times in %d calls, expected %d", actual, callCount, expected)
	}
}
