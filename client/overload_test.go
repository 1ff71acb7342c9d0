package client_test

import (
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
