package client_test

import (
	"iter"
	"net"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

func TestWatchStartsBesideASilentSite(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.config.Site, cluster.config.DisableRemoteStandby, cluster.config.CallTimeout = "", true, client.DefaultCallTimeout
	for range 2 {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		testutil.RequireNoError(t, err)
		defer silent.Close()
		cluster.config.Endpoints = append(cluster.config.Endpoints, client.Endpoint{Address: silent.Addr().String(), Site: "a"})
	}
	cluster.addReplica("b1")
	receiveResponse, stopWatch := iter.Pull2(cluster.newClient().Watch(t.Context(), ""))
	defer stopWatch()
	_, err, _ := receiveResponse()
	testutil.RequireNoError(t, err)
}

func TestWatchesLeaveStreamsForOtherCalls(t *testing.T) {
	const maxStreamCount = 1024
	cluster := newFakeCluster(t)
	cluster.config.CallTimeout = 3 * time.Second
	cluster.addReplica("a1").isWatchIdle = true
	sdk := cluster.newReadyClient()
	for range maxStreamCount {
		receiveResponse, stopWatch := iter.Pull2(sdk.Watch(t.Context(), ""))
		defer stopWatch()
		if _, err, _ := receiveResponse(); err != nil {
			requireReason(t, err, client.ReasonResourcesLow)
			_, err = sdk.Revoke(t.Context(), &pb.RevokeRequest{GrantId: "g"})
			testutil.RequireNoError(t, err)
			return
		}
	}
	t.Fatalf("watches took all %d streams of a connection", maxStreamCount)
}
