package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func (f *sessionFixture) revokeGrant() error {
	ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
	defer cancel()
	_, err := f.sdk.Revoke(ctx, &pb.RevokeRequest{})
	return err
}

func TestKnownIssueRevocationConnectionStaysAtARefusingReplica(t *testing.T) {
	const batchCount = 100
	var revokeError error
	runBalancedSessionTest(t, (*sessionFixture).getLocalReplica, func(f *sessionFixture, backend *atomic.Pointer[fakeReplica]) {
		release, refusal := make(chan struct{}), apierror.New(apierror.NoQuorum, "no quorum")
		f.a1.onBatch = func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
			<-release
			return acceptGrants(request), nil
		}
		f.b1.onRevoke = func(context.Context, *pb.RevokeRequest) error { return refusal }
		f.b1.refusal.Store(refusal)
		testutil.RequireNoError(f, f.revokeGrant())
		backend.Store(f.b1) // Only the second connection reaches b1.
		var batches sync.WaitGroup
		defer batches.Wait()
		defer close(release)
		for range batchCount {
			batches.Go(func() {
				write := &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{}}}
				_, _ = f.sdk.BatchWrite(f.Context(), &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
			})
			time.Sleep(time.Millisecond)
		}
		f.sleepUntil(time.Second)
		backend.Store(f.a1)
		revokeError = f.revokeGrant()
	})
	testutil.ExpectFailure(t, "NO_QUORUM", func() error { return revokeError })
}

func TestKnownIssueBalancedRevokeWaitsForAPausedReplica(t *testing.T) {
	var revokeError error
	runBalancedSessionTest(t, (*sessionFixture).getRemoteReplica, func(f *sessionFixture, backend *atomic.Pointer[fakeReplica]) {
		testutil.RequireNoError(f, f.revokeGrant())
		backend.Store(f.b1)
		f.a1.isPaused.Store(true)
		f.sleepUntil(3 * time.Second)
		revokeError = f.revokeGrant()
	})
	testutil.ExpectFailure(t, "OUTCOME_UNKNOWN", func() error { return revokeError })
}

func TestKnownIssueTwoBalancerAddressesStayAtRefusingReplicas(t *testing.T) {
	var checkError error
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		a1, a2, b1 := cluster.addReplica("a1"), cluster.addReplica("a2"), cluster.addReplica("b1")
		var isSiteCutOff atomic.Bool
		cluster.config.CheckTimeout, cluster.config.Endpoints = 0, cluster.config.Endpoints[:2]
		cluster.config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if isSiteCutOff.Load() {
				address = b1.address
			}
			return cluster.network.dialAddress(ctx, address)
		}
		sdk := cluster.newReadyClient()
		time.Sleep(time.Second)
		isSiteCutOff.Store(true)
		for _, replica := range []*fakeReplica{a1, a2} {
			replica.refusal.Store(apierror.New(apierror.NoQuorum, "no quorum"))
		}
		for range 3 {
			time.Sleep(3 * time.Second)
			_, checkError = sdk.Check(t.Context(), aliceQuery)
		}
	})
	testutil.ExpectFailure(t, "NO_QUORUM", func() error { return checkError })
}
