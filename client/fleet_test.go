package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/wire/directstream"
)

func (r *fakeReplica) computeDiscoveryDigest() []byte {
	if r.nodes.Load() == nil || !r.cluster.sendsDigests.Load() {
		return nil
	}
	var nodes []*pb.Node
	for _, status := range *r.nodes.Load() {
		nodes = append(nodes, status.GetNode())
	}
	digest := trust.ComputeDiscoveryDigest(nodes, r.trustRecord.Load().GetRetirements())
	return digest[:]
}

// listNodes makes each of replicas list all of them, and turns discovery on.
func (c *fakeCluster) listNodes(replicas ...*fakeReplica) {
	c.config.DisableDiscovery = false
	c.sendsDigests.Store(true)
	var nodes []*pb.NodeStatus
	for _, r := range replicas {
		nodes = append(nodes, &pb.NodeStatus{Node: &pb.Node{Site: r.name[:1], GrpcAddress: r.address}})
	}
	for _, r := range replicas {
		r.nodes.Store(&nodes)
	}
}

func (c *fakeCluster) addReplicas(names ...string) (replicas []*fakeReplica) {
	for _, name := range names {
		replicas = append(replicas, c.addReplica(name))
	}
	return replicas
}

func sumCounters(replicas []*fakeReplica, getCounter func(*fakeReplica) *atomic.Int64) (total int64) {
	for _, r := range replicas {
		total += getCounter(r).Load()
	}
	return total
}

func countStatusCalls(replicas []*fakeReplica) int64 {
	return sumCounters(replicas, func(r *fakeReplica) *atomic.Int64 { return &r.statusCount })
}

func countHeartbeats(replicas []*fakeReplica) int64 {
	return sumCounters(replicas, func(r *fakeReplica) *atomic.Int64 { return &r.heartbeatCount })
}

func TestQuietClientCostsLittle(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		const secondCount, checksPerSecond = 300, 5
		replicas := cluster.addReplicas("a1", "a2", "a3", "a4", "b1", "b2", "c1", "c2")
		cluster.listNodes(replicas...)
		sdk := cluster.newReadyClient()
		for range secondCount * checksPerSecond {
			getAnsweringReplica(t, sdk)
			time.Sleep(time.Second / checksPerSecond)
		}
		callConnectionCount := sumCounters(replicas, func(r *fakeReplica) *atomic.Int64 { return &r.callConnectionCount })
		t.Logf("%d heartbeats, %d status calls, %d gRPC handshakes", countHeartbeats(replicas), countStatusCalls(replicas), callConnectionCount)
		if countHeartbeats(replicas) > secondCount*3/2 || countStatusCalls(replicas) != 1 || callConnectionCount != 1 {
			t.Error("expected at most 1.5 heartbeats a second, one status call and one gRPC handshake")
		}
	})
}

func TestChangedDigestStartsADiscovery(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		replicas := cluster.addReplicas("b1", "c1")
		cluster.listNodes(replicas...)
		sdk := cluster.newReadyClient()
		time.Sleep(5 * time.Minute)
		cluster.listNodes(append(replicas, cluster.addReplica("a1"))...)
		time.Sleep(95 * time.Second)
		testutil.RequireEqual(t, "answering replica", getAnsweringReplica(t, sdk), "a1")
	})
}

// The two replaced machines are the client's whole site, and confirm each other's status.
func TestReplacedMachinesCannotConfirmAnOldStatus(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		a1, firstKey := cluster.addReplicaWithOwnKey("a1")
		a2, secondKey := cluster.addReplicaWithOwnKey("a2")
		b1, _ := cluster.addReplicaWithOwnKey("b1")
		cluster.listNodes(a1, a2, b1)
		sdk := cluster.newReadyClient()
		time.Sleep(5 * time.Minute)
		b1.trustRecord.Store(&pb.TrustRecord{
			Retirements: append(signRetirement(t, cluster.authority, firstKey), signRetirement(t, cluster.authority, secondKey)...),
		})
		// One poll asks two of the three replicas.
		time.Sleep(200 * time.Second)
		testutil.RequireEqual(t, "answering replica", getAnsweringReplica(t, sdk), "b1")
	})
}

func TestRefusingReplicaIsProbedRarelyWhileAnotherWorks(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		replicas := cluster.addReplicas("a1", "a2")
		replicas[0].refusal.Store(apierror.New(apierror.Recovering, "loading"))
		sdk := cluster.newReadyClient()
		time.Sleep(time.Minute)
		if count := countHeartbeats(replicas[:1]); count > 45 {
			t.Errorf("%d heartbeats in a minute, expected at most 45", count)
		}
		replicas[0].refusal.Store(nil)
		testutil.WaitUntil(t, 20*time.Second, "a1 answers", func() bool { return getAnsweringReplica(t, sdk) == "a1" })
	})
}

func TestLostRemoteSiteGetsFewHandshakes(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		local, remote := cluster.addReplica("a1"), cluster.addReplicas("b1", "b2", "b3", "b4")
		var dialCount atomic.Int64
		cluster.config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			dialCount.Add(1)
			return cluster.network.dialAddress(ctx, address)
		}
		sdk := cluster.newReadyClient()
		for _, r := range remote {
			r.stopServer()
		}
		time.Sleep(2 * time.Minute)
		if count := dialCount.Load(); count > 50 {
			t.Errorf("%d dials in two minutes, expected at most 50", count)
		}
		countStreams := func() int64 { return sumCounters(remote, func(r *fakeReplica) *atomic.Int64 { return &r.streamCount }) }
		earlierCount := countStreams()
		for _, r := range remote {
			r.startServer()
		}
		time.Sleep(20 * time.Second)
		testutil.RequireEqual(t, "standbys after the return", countStreams()-earlierCount, 2)
		local.stopServer()
		if name := getAnsweringReplica(t, sdk); !strings.HasPrefix(name, "b") {
			t.Errorf("%s answered, expected a replica of site b", name)
		}
	})
}

func TestFeedsSpreadAgainAfterAReplicaReturns(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		const clientCount = 40
		replicas := cluster.addReplicas("a1", "a2")
		replicas[0].refusal.Store(apierror.New(apierror.Recovering, "loading"))
		var feedCount, moveCount atomic.Int64 // feedCount is that of a1.
		for range clientCount {
			sdk := cluster.newReadyClient()
			go func() {
				for address, err := "", directstream.ErrFeedMoved; errors.Is(err, directstream.ErrFeedMoved); moveCount.Add(1) {
					var feed net.Conn
					if feed, address, err = sdk.DialFeed(t.Context(), address); err != nil {
						return
					}
					if address == replicas[0].address {
						feedCount.Add(1)
					}
					_, err = feed.Read(make([]byte, 1))
				}
			}()
		}
		time.Sleep(2 * time.Minute)
		testutil.RequireEqual(t, "feeds of the refusing replica", feedCount.Load(), 0)
		replicas[0].refusal.Store(nil)
		time.Sleep(5 * time.Minute)
		// A fair split falls outside these bounds in fewer than one of a million runs.
		if count := feedCount.Load(); count < 5 || count > clientCount-5 || moveCount.Load() != count {
			t.Errorf("a1 has %d of %d feeds after %d moves, expected about half and no other move", count, clientCount, moveCount.Load())
		}
	})
}
