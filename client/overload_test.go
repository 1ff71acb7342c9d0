package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

func TestExpensiveCheckIsHedgedOnlyIfItsReplicaStalls(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster(t)
	cluster.config.HedgeDelay = 300 * time.Millisecond
	a1, b1 := cluster.addReplica("a1"), cluster.addReplica("b1")
	sdk := cluster.newReadyClient()
	sdk.CheckAsync(client.Query{Subject: "user:alice", Action: "expensive", Resource: "held"}, func(client.Decision, error) {})
	time.Sleep(3 * cluster.config.HedgeDelay)
	testutil.RequireEqual(t, "check count of b1", b1.checkCount.Load(), 0)
	a1.isPaused.Store(true)
	testutil.WaitUntil(t, testTimeout, "the check is hedged", func() bool { return b1.checkCount.Load() == 1 })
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
	time.Sleep(time.Second)
	close(mayDial)
	requireReason(t, err, client.ReasonUnreachable)
	getAnsweringReplica(t, sdk)
	testutil.RequireEqual(t, "check count of a1", a1.checkCount.Load(), 1)
}

func TestCheckIsNotHedgedAfterItsCallerHasLeft(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster(t)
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
}
