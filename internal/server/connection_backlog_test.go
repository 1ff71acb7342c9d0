package server

import (
	"context"
	"io"
	"math"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/service"
)

// queuedCheckCount checks take a slowCheckBackend at least half a second.
const queuedCheckCount = 100

// queueChecks starts a server, and returns a connection and its unsent checks, which each have the header grpc-timeout.
func queueChecks(t *testing.T, f *fixture, backend service.Replica, timeout string) (*frameClient, *frameScript) {
	connection, script := f.startServer(backend).dialFrames(f.newClient("user:admin")), newFrameScript()
	t.Cleanup(func() { _ = connection.Close() })
	_ = script.WriteWindowUpdate(0, math.MaxInt32/2)
	for range queuedCheckCount {
		streamID := script.openStream(append(listCallHeaders(pb.PermissionService_Check_FullMethodName), "grpc-timeout", timeout))
		_ = script.WriteData(streamID, true, encodeGRPCMessage(newCheckRequest("allowed/x")))
	}
	return connection, script
}

func (s *frameScript) addRevocation() {
	revocation := encodeGRPCMessage(&pb.RevokeRequest{OperationId: testOperationID, GrantId: testGrantID.String()})
	_ = s.WriteData(s.openStream(listCallHeaders(pb.PermissionService_Revoke_FullMethodName)), true, revocation)
}

// holdingBackend holds the second half of the queued checks until a write has run, or until deadline.
type holdingBackend struct {
	slowCheckBackend
	deadline    time.Time
	hasTimedOut atomic.Bool
}

func (b *holdingBackend) TryChecks(batch *protocol.CheckBatch) bool {
	for b.checkCount.Load() >= queuedCheckCount/2 && b.checkCountAtWrite.Load() == 0 && !b.hasTimedOut.Load() {
		if time.Sleep(time.Millisecond); time.Now().After(b.deadline) {
			b.hasTimedOut.Store(true)
		}
	}
	return b.slowCheckBackend.TryChecks(batch)
}

func TestRevokePassesTheChecksOfItsOwnConnection(t *testing.T) {
	f := newFixture(t)
	backend := &holdingBackend{slowCheckBackend: slowCheckBackend{fakeBackend: f.backend}, deadline: time.Now().Add(testTimeout / 2)}
	connection, script := queueChecks(t, f, backend, "1H")
	script.addRevocation()
	connection.sendBytes(script.takeBytes())
	connection.readResults(queuedCheckCount + 1)
	if backend.hasTimedOut.Load() {
		t.Error("the revoke waited for the second half of the checks")
	}
}

// yieldingBackend starts each check only once the input is sent and no other goroutine can run.
// A write that the checks overtake was therefore blocked, and not merely short of processor time.
type yieldingBackend struct {
	slowCheckBackend
	inputSent context.Context
	deadline  time.Time
}

func (b *yieldingBackend) TryChecks(batch *protocol.CheckBatch) bool {
	<-b.inputSent.Done()
	counts := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}}
	for b.checkCountAtWrite.Load() == 0 && time.Now().Before(b.deadline) {
		if metrics.Read(counts); counts[0].Value.Uint64()+counts[1].Value.Uint64() <= 1 {
			break
		}
		time.Sleep(time.Millisecond)
	}
	return b.slowCheckBackend.TryChecks(batch)
}

func TestRevokeRunsBeforeTheLastCheckOfItsOwnConnection(t *testing.T) {
	f := newFixture(t)
	inputSent, markInputSent := context.WithTimeout(t.Context(), testTimeout/2)
	defer markInputSent()
	backend := &yieldingBackend{slowCheckBackend{fakeBackend: f.backend}, inputSent, time.Now().Add(testTimeout / 2)}
	connection, script := queueChecks(t, f, backend, "1H")
	script.addRevocation()
	connection.sendBytes(script.takeBytes())
	markInputSent()
	connection.readResults(queuedCheckCount + 1)
	if count := backend.checkCountAtWrite.Load(); count >= queuedCheckCount {
		t.Errorf("the revoke waited for all %d checks", count)
	}
}

func TestBacklogIsNotDecidedAfterItsTimeouts(t *testing.T) {
	f := newFixture(t)
	backend := &slowCheckBackend{fakeBackend: f.backend}
	connection, script := queueChecks(t, f, backend, "100m")
	connection.sendBytes(script.takeBytes())
	connection.readResults(queuedCheckCount)
	if count := backend.checkCount.Load(); count > queuedCheckCount/2 {
		t.Errorf("%d checks were decided, of which all but 20 had timed out", count)
	}
}

func TestRevokePassesTheChecksOfAConnectionThatIsPassedOver(t *testing.T) {
	const checkCount = 1000
	f := newFixture(t)
	f.options.LoopCount = 1
	backend := &slowCheckBackend{fakeBackend: f.backend}
	f.startServer(backend)
	var connections [2]*frameClient
	var script *frameScript
	for index := range connections {
		connections[index], script = f.dialFrames(f.newClient("user:admin")), newFrameScript()
		_ = script.WriteWindowUpdate(0, math.MaxInt32/2)
		for range [...]int{checkCount, queuedCheckCount}[index] {
			script.addCheck("allowed/x")
		}
		connections[index].sendBytes(script.takeBytes())
		go func() { _, _ = io.Copy(io.Discard, connections[index]) }()
		minCount := backend.checkCount.Load() + 60
		testutil.WaitUntil(t, testTimeout, "the caller is congested", func() bool { return backend.checkCount.Load() > minCount })
	}
	earlierCount := backend.checkCount.Load()
	script.addRevocation()
	connections[1].sendBytes(script.takeBytes())
	testutil.WaitUntil(t, testTimeout, "the revoke runs", func() bool { return backend.checkCountAtWrite.Load() > 0 })
	if count := backend.checkCountAtWrite.Load() - earlierCount; count > checkCount/2 {
		t.Errorf("the revoke waited for %d checks", count)
	}
	for _, connection := range connections {
		_ = connection.Close()
	}
	f.waitForUsedBytes(0, 0)
}
