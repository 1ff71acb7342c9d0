package client_test

import (
	"context"
	"iter"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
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
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		const maxStreamCount = 1024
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
	})
}

func TestWatchContinuesWithARenewedTokenAndEndsWithoutOne(t *testing.T) {
	cluster := newFakeCluster(t)
	var token, expiredHeader atomic.Value
	token.Store("first")
	cluster.config.GetToken = func(context.Context) (string, error) { return token.Load().(string), nil }
	// Each token expires after one response, whose cursor lists the tokens so far. Only the first is renewed.
	cluster.addReplica("a1").onWatch = func(request *pb.WatchRequest, stream pb.AuditService_WatchServer) error {
		if header := metadata.ValueFromIncomingContext(stream.Context(), "authorization")[0]; expiredHeader.Swap(header) != header {
			_ = stream.Send(&pb.WatchResponse{Cursor: request.Cursor + header + ";"})
		}
		token.Store("second")
		return apierror.New(apierror.Unauthenticated, "the credential expired")
	}
	receiveResponse, stopWatch := iter.Pull2(cluster.newClient().Watch(t.Context(), ""))
	defer stopWatch()
	for _, expectedCursor := range []string{"Bearer first;", "Bearer first;Bearer second;"} {
		response, err, _ := receiveResponse()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the cursor", response.Cursor, expectedCursor)
	}
	_, err, _ := receiveResponse()
	requireReason(t, err, client.ReasonUnauthenticated)
}
