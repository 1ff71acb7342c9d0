package client_test

import (
	"crypto/tls"
	"errors"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

// The client reaches no node that knows of the retirement, so its inputs equal those from a machine that was not replaced.
func TestKnownIssueNewClientTrustsAReplacedMachineUntilItReachesAnotherNode(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster(t)
	cluster.config.DisableDiscovery = false
	_, replacedKey := cluster.addReplicaWithOwnKey("a1")
	sdk := cluster.newReadyClient()
	remaining, _ := cluster.addReplicaWithOwnKey("b1")
	remaining.trustRecord.Store(&pb.TrustRecord{Retirements: signRetirement(t, cluster.authority, replacedKey)})
	testutil.ExpectFailure(t, "the replaced machine", func() error {
		if _, err := sdk.Check(t.Context(), aliceQuery); err == nil {
			return errors.New("the replaced machine decided a check")
		}
		return nil
	})
}

// JSON clients and generated gRPC clients verify a server only with the authority's certificate, which no retirement changes.
func TestKnownIssueStandardTLSClientAcceptsARetiredServerKey(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster(t)
	replaced, replacedKey := cluster.addReplicaWithOwnKey("a1")
	cluster.config.Retirements = signRetirement(t, cluster.authority, replacedKey)
	if _, err := cluster.newClient().GetStatus(t.Context()); err == nil {
		t.Fatal("the SDK has accepted the retired key")
	}
	config, err := client.NewTLSConfig(cluster.config.CAFile, cluster.config.CertFile, cluster.config.KeyFile)
	testutil.RequireNoError(t, err)
	config.NextProtos = []string{"h2"}
	testutil.ExpectFailure(t, "the retired key", func() error {
		if connection, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", replaced.address); err == nil {
			_ = connection.Close()
			return errors.New("the handshake with the retired key has succeeded")
		}
		return nil
	})
}
