package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
)

func TestExpensiveCheckIsHedgedOnlyIfItsReplicaStalls(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.config.HedgeDelay = 300 * time.Millisecond
		a1, b1 := cluster.addReplica("a1"), cluster.addReplica("b1")
		sdk := cluster.newReadyClient()
		sdk.CheckAsync(client.Query{Subject: "user:alice", Action: "expensive", Resource: "held"}, func(client.Decision, error) {})
		time.Sleep(3 * cluster.config.HedgeDelay)
		testutil.RequireEqual(t, "check count of b1", b1.checkCount.Load(), 0)
		a1.isPaused.Store(true)
		testutil.WaitUntil(t, testTimeout, "the check is hedged", func() bool { return b1.checkCount.Load() == 1 })
	})
}

func TestCheckIsNotSentAfterItsCallerHasLeft(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster(t)
	a1 := cluster.addReplica("a1")
	mayDial := make(chan struct{})
	cluster.config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		<-mayDial
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	sdk := cluster.newClient()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := sdk.Check(ctx, aliceQuery)
	close(mayDial)
	requireReason(t, err, client.ReasonUnreachable)
	getAnsweringReplica(t, sdk)
	testutil.RequireEqual(t, "check count of a1", a1.checkCount.Load(), 1)
}

func TestCheckIsNotHedgedAfterItsCallerHasLeft(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.config.HedgeDelay = 300 * time.Millisecond
		cluster.addReplica("a1")
		b1 := cluster.addReplica("b1")
		sdk := cluster.newReadyClient()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		_, err := sdk.Check(ctx, client.Query{Subject: "user:alice", Action: "read", Resource: "held"})
		testutil.RequireEqual(t, "the context has ended", errors.Is(err, context.DeadlineExceeded), true)
		time.Sleep(3 * cluster.config.HedgeDelay)
		testutil.RequireEqual(t, "check count of b1", b1.checkCount.Load(), 0)
	})
}

func TestShedWritesShareARetryBudgetAndThenSucceed(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		const writeCount = 1000
		a1 := cluster.addReplica("a1")
		a1.onBatch = func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
			a1.messageCount.Add(int64(len(request.Writes)))
			if refusal := a1.refusal.Load(); refusal != nil {
				return &pb.BatchWriteResponse{Results: writekind.ListFailedResults(request.Writes, refusal.ToProto())}, nil
			}
			return acceptGrants(request), nil
		}
		sdk := cluster.newReadyClient()
		a1.refusal.Store(apierror.New(apierror.Overloaded, "full"))
		var writes errgroup.Group
		for range writeCount / 2 {
			writes.Go(func() error {
				_, err := sdk.Grant(t.Context(), &pb.GrantRequest{})
				return err
			})
			writes.Go(func() error {
				write := &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{}}}
				response, err := sdk.BatchWrite(t.Context(), &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
				if err == nil && response.Results[0].Error != nil {
					return apierror.FromProto(response.Results[0].Error)
				}
				return err
			})
		}
		time.Sleep(2 * time.Second)
		if count := a1.messageCount.Load(); count > writeCount*3/2 {
			t.Errorf("%d writes caused %d attempts", writeCount, count)
		}
		t.Logf("%d attempts during the overload", a1.messageCount.Load())
		a1.refusal.Store(nil)
		testutil.RequireNoError(t, writes.Wait())
	})
}

func TestChecksShareMessagesWhileAReplicaDoesNotRead(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		const checkCount = 100
		a1 := cluster.addReplica("a1")
		sdk := cluster.newReadyClient()
		a1.isPaused.Store(true)
		var waits []func()
		for range checkCount {
			waits = append(waits, submitChecks(t, sdk, 1))
			time.Sleep(5 * time.Millisecond)
		}
		a1.isPaused.Store(false)
		for _, waitForResult := range waits {
			waitForResult()
		}
		if count := a1.messageCount.Load(); count > checkCount/2 {
			t.Errorf("%d checks took %d messages", checkCount, count)
		}
	})
}
