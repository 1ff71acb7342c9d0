package client_test

import (
	"testing"
	"time"

	"google.golang.org/grpc"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

// A client with TLS polls the retired server keys about once a minute, and reads the certificate of the server that answers.
func TestPlaintextClientKeepsWorkingAfterItsFirstMinutes(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		const address = "plaintext.test:1"
		server, replica := grpc.NewServer(grpc.WaitForHandlers(true)), cluster.addReplica("a1")
		pb.RegisterPermissionServiceServer(server, replica)
		pb.RegisterAdminServiceServer(server, replica)
		listener := cluster.network.addListener(address)
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		sdk, err := client.New(client.Config{
			Endpoints: []client.Endpoint{{Address: address}}, Plaintext: true, Dial: cluster.config.Dial,
		})
		testutil.RequireNoError(t, err)
		defer sdk.Close()

		time.Sleep(3 * time.Minute)
		testutil.RequireEqual(t, "answering replica", getAnsweringReplica(t, sdk), "a1")
	})
}
