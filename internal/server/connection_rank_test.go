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

func TestNewConnectionIsNotRankedBehindChecks(t *testing.T) {
	const checkCount = 1200
	f := newFixture(t)
	f.options.LoopCount = 1
	backend := &slowCheckBackend{fakeBackend: f.backend}
	connection, script := f.startServer(backend).dialFrames(f.newClient("user:admin")), newFrameScript()
	defer connection.Close()
	_ = script.WriteWindowUpdate(0, math.MaxInt32/2)
	for range checkCount {
		script.addCheck("allowed/x")
	}
	go func() { _, _ = connection.Write(script.takeBytes()) }()
	go func() { _, _ = io.Copy(io.Discard, connection) }()
	testutil.WaitUntil(t, testTimeout, "the caller is congested", func() bool { return backend.checkCount.Load() > 100 })
	requireValue(f.newClient("user:admin").Revoke(t.Context(), &pb.RevokeRequest{OperationId: testOperationID, GrantId: testGrantID.String()}))
	if backend.checkCountAtWrite.Load() == checkCount {
		t.Errorf("the revoke waited for all %d checks", checkCount)
	}
}
