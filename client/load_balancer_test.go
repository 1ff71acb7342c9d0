package client_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func (f *sessionFixture) revokeGrant() error {
	ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
	defer cancel()
	_, err := f.sdk.Revoke(ctx, &pb.RevokeRequest{})
	return err
}

func TestRevocationConnectionLeavesARefusingReplica(t *testing.T) {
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
	testutil.RequireNoError(t, revokeError)
}

func TestBalancedRevokeLeavesAPausedReplica(t *testing.T) {
	var revokeError error
	runBalancedSessionTest(t, (*sessionFixture).getRemoteReplica, func(f *sessionFixture, backend *atomic.Pointer[fakeReplica]) {
		testutil.RequireNoError(f, f.revokeGrant())
		backend.Store(f.b1)
		f.a1.isPaused.Store(true)
		f.sleepUntil(3 * time.Second)
		revokeError = f.revokeGrant()
	})
	testutil.RequireNoError(t, revokeError)
}

func TestTwoBalancerAddressesLeaveRefusingReplicas(t *testing.T) {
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
	testutil.RequireNoError(t, checkError)
}

// setWriteHandlers makes the writes of r follow its pause and its refusal. A batch has the refusal in each result.
func (r *fakeReplica) setWriteHandlers(ctx context.Context) {
	r.onRevoke = func(context.Context, *pb.RevokeRequest) error {
		if refusal := r.refusal.Load(); refusal != nil && refusal.Reason == apierror.NoQuorum {
			return refusal
		}
		return nil
	}
	r.onBatch = func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
		response := &pb.BatchWriteResponse{}
		for range request.GetWrites() {
			result := &pb.WriteResult{}
			response.Results = append(response.Results, result)
			if refusal := r.refusal.Load(); refusal != nil {
				result.Error = refusal.ToProto()
			}
		}
		return response, r.waitWhilePaused(ctx)
	}
}

// The check streams reach a healthy replica, and the gRPC connections one that then fails.
func TestEachCallLeavesAFailedReplicaBehindLoadBalancers(t *testing.T) {
	revokeGrant := func(ctx context.Context, sdk *client.Client) error {
		_, err := sdk.Revoke(ctx, &pb.RevokeRequest{})
		return err
	}
	revokeInBatch := func(ctx context.Context, sdk *client.Client) error {
		write := &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{}}}
		response, err := sdk.BatchWrite(ctx, &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
		if err == nil && response.Results[0].GetError() != nil {
			return apierror.FromProto(response.Results[0].GetError())
		}
		return err
	}
	checkInBatch := func(ctx context.Context, sdk *client.Client) error {
		_, err := sdk.BatchCheck(ctx, []client.Query{aliceQuery})
		return err
	}
	pauseReplica := func(failed, _ *fakeReplica) { failed.isPaused.Store(true) }
	isolateReplica := func(failed, _ *fakeReplica) { failed.refusal.Store(apierror.New(apierror.NoQuorum, "no quorum")) }
	pauseInClockOutage := func(failed, healthy *fakeReplica) {
		failed.isPaused.Store(true)
		healthy.refusal.Store(apierror.New(apierror.ClockEvidenceStale, "no witness"))
	}
	for name, test := range map[string]struct {
		sendCall    func(context.Context, *client.Client) error
		injectFault func(failed, healthy *fakeReplica)
	}{
		"revoke, paused":                 {revokeGrant, pauseReplica},
		"revoke, cut off":                {revokeGrant, isolateReplica},
		"revoke, paused in clock outage": {revokeGrant, pauseInClockOutage},
		"batch, paused":                  {revokeInBatch, pauseReplica},
		"batch, cut off":                 {revokeInBatch, isolateReplica},
		"read, paused":                   {checkInBatch, pauseReplica},
	} {
		for _, addressCount := range []int{1, 2} {
			t.Run(fmt.Sprintf("%s, %d addresses", name, addressCount), func(t *testing.T) {
				runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
					failed, healthy := cluster.addReplica("a1"), cluster.addReplica("a2")
					failed.setWriteHandlers(t.Context())
					healthy.setWriteHandlers(t.Context())
					var backend atomic.Pointer[fakeReplica]
					backend.Store(healthy)
					cluster.config.Endpoints = cluster.config.Endpoints[:addressCount]
					cluster.config.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
						return cluster.network.dialAddress(ctx, backend.Load().address)
					}
					sdk := cluster.newReadyClient()
					backend.Store(failed)
					testutil.RequireNoError(t, revokeGrant(t.Context(), sdk))
					time.Sleep(time.Second)
					testutil.RequireEqual(t, "connections of the failing replica", failed.callConnectionCount.Load(), int64(addressCount))
					backend.Store(healthy)
					test.injectFault(failed, healthy)
					ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
					defer cancel()
					testutil.RequireNoError(t, test.sendCall(ctx, sdk))
				})
			})
		}
	}
}

func TestFullConnectionStaysAtAReplicaThatAnswersItsCalls(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		const batchCount = 2 * fakeMaxStreamCount
		var receivedCount atomic.Int64
		cluster.addReplica("a1").onBatch = func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
			time.Sleep(time.Second + time.Duration(receivedCount.Add(1)%8)*500*time.Millisecond)
			return acceptGrants(request), nil
		}
		sdk := cluster.newReadyClient()
		var batches sync.WaitGroup
		for range batchCount {
			batches.Go(func() {
				write := &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{}}}
				_, _ = sdk.BatchWrite(t.Context(), &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
			})
		}
		batches.Wait()
		testutil.RequireEqual(t, "received batch count", receivedCount.Load(), batchCount)
	})
}
