package client_test

import (
	"context"
	"iter"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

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
