package client_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// fakeMaxStreamCount is a replica's limit of calls on one connection.
const fakeMaxStreamCount = 1024

func TestRevokePassesCallsThatFillItsClientsConnection(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		a1, release := cluster.addReplica("a1"), make(chan struct{})
		a1.onRevoke = func(context.Context, *pb.RevokeRequest) error { return nil }
		a1.onBatch = func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
			<-release
			return acceptGrants(request), nil
		}
		sdk := cluster.newReadyClient()
		var batches sync.WaitGroup
		defer batches.Wait()
		defer close(release)
		for range fakeMaxStreamCount {
			batches.Go(func() {
				write := &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{}}}
				_, _ = sdk.BatchWrite(t.Context(), &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
			})
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := sdk.Revoke(ctx, &pb.RevokeRequest{})
		testutil.RequireNoError(t, err)
	})
}
