package server

import (
	"context"
	"io"
	"math"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/wire"
)

// slowCheckBackend occupies its event loop for each check, and records how many preceded a write.
type slowCheckBackend struct {
	*fakeBackend
	checkCount, checkCountAtWrite atomic.Int64
}

func (b *slowCheckBackend) TryChecks(batch *protocol.CheckBatch) bool {
	if b.checkCount.Add(1); b.checkCountAtWrite.Load() == 0 {
		time.Sleep(5 * time.Millisecond)
	}
	return b.fakeBackend.TryChecks(batch)
}

func (b *slowCheckBackend) Write(ctx context.Context, caller *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error) {
	b.checkCountAtWrite.Store(b.checkCount.Load())
	return b.fakeBackend.Write(ctx, caller, writes)
}

func TestNewConnectionIsNotRankedBehindChecks(t *testing.T) { requireRevokeBesideChecks(t, false) }

func TestConnectionThatHasSentACheckCanStillRevokeBesideChecks(t *testing.T) {
	requireRevokeBesideChecks(t, true)
}

func requireRevokeBesideChecks(t *testing.T, hasSentCheck bool) {
	const checkCount = 1200
	f := newFixture(t)
	f.options.LoopCount = 1
	backend := &slowCheckBackend{fakeBackend: f.backend}
	connection, script := f.startServer(backend).dialFrames(f.newClient("user:admin")), newFrameScript()
	defer connection.Close()
	revoker := f.newClient("user:admin")
	if hasSentCheck {
		requireValue(revoker.Check(t.Context(), newCheckRequest("allowed/x")))
	}
	_ = script.WriteWindowUpdate(0, math.MaxInt32/2)
	for range checkCount {
		script.addCheck("allowed/x")
	}
	go func() { _, _ = connection.Write(script.takeBytes()) }()
	go func() { _, _ = io.Copy(io.Discard, connection) }()
	testutil.WaitUntil(t, testTimeout, "the caller is congested", func() bool { return backend.checkCount.Load() > 100 })
	earlierCount := backend.checkCount.Load()
	requireValue(revoker.Revoke(t.Context(), &pb.RevokeRequest{OperationId: testOperationID, GrantId: testGrantID.String()}))
	// A loop's sweep for starved connections follows after about 700.
	if count := backend.checkCountAtWrite.Load() - earlierCount; count > checkCount/3 {
		t.Errorf("the revoke waited for %d checks", count)
	}
}
