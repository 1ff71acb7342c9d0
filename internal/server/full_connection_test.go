package server

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
)

func TestRevokePassesThousandsOfWaitingChecksOfItsConnection(t *testing.T) {
	const checkCount = 3000
	f := startFixture(t)
	client := f.newClient("user:admin")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	var checks sync.WaitGroup
	defer checks.Wait()
	defer cancel()
	for range checkCount {
		checks.Go(func() { _, _ = client.Check(ctx, newCheckRequest("waiting/x")) })
	}
	testutil.WaitUntil(t, testTimeout, "every check waits", func() bool { return f.backend.waiterCount.Load() >= checkCount })
	client.requireHandOverCount(0)
	_, err := client.Revoke(ctx, &pb.RevokeRequest{OperationId: testOperationID, GrantId: testGrantID.String()})
	testutil.RequireNoError(t, err)
}

func TestChecksBeyondTheCallersMemoryAreRefusedAndARevokeStillRuns(t *testing.T) {
	// A waiting check is charged over 4 KiB, and a caller's share is a quarter of the memory.
	const memoryBytes = 32 << 20
	const checkCount = memoryBytes / 4 / (4 << 10)
	f := startFixtureWithMemory(t, memoryBytes)
	connection, script := f.dialFrames(f.newClient("user:admin")), newFrameScript()
	for range checkCount {
		script.addCheck("waiting/x")
	}
	connection.sendBytes(script.takeBytes())
	for streamID, result := range connection.readResults(1) {
		if !strings.Contains(result, apierror.Overloaded) {
			t.Fatalf("the result of stream %d is %s, expected %s", streamID, result, apierror.Overloaded)
		}
	}
	script.addRevocation()
	connection.sendBytes(script.takeBytes())
	const revokeStreamID = 2*checkCount + 1
	for !connection.endedStreams[revokeStreamID] {
		connection.readFrame()
	}
	if result := connection.results[revokeStreamID]; !strings.Contains(result, "grpc-status=0") {
		t.Errorf("the result of the revoke is %s, expected a success", result)
	}
	testutil.RequireNoError(t, connection.Close())
	f.waitForUsedBytes(0, 0)
}

// delayingBackend takes 1 ms for each check once isSlow is set.
type delayingBackend struct {
	*fakeBackend
	isSlow atomic.Bool
}

func (b *delayingBackend) TryChecks(batch *protocol.CheckBatch) bool {
	if b.isSlow.Load() {
		time.Sleep(time.Millisecond)
	}
	return b.fakeBackend.TryChecks(batch)
}

func TestCallLimitRisesForWaitingChecksAndFallsUnderABacklog(t *testing.T) {
	const initialLimit, raisedLimit = 1024, 65536
	f := newFixture(t)
	backend := &delayingBackend{fakeBackend: f.backend}
	connection, script := f.startServer(backend).dialFrames(f.newClient("user:admin")), newFrameScript()
	defer connection.Close()
	readLimit := func() uint32 {
		for {
			if limit, hasLimit := readFrameOfType[*http2.SettingsFrame](connection).Value(http2.SettingMaxConcurrentStreams); hasLimit {
				return limit
			}
		}
	}
	testutil.RequireEqual(t, "the first limit", readLimit(), initialLimit)
	for range initialLimit {
		script.addCheck("waiting/x")
	}
	connection.sendBytes(script.takeBytes())
	testutil.RequireEqual(t, "the limit with waiting checks", readLimit(), raisedLimit)
	backend.isSlow.Store(true)
	for range 4 * initialLimit {
		script.addCheck("waiting/x")
	}
	go func() { _, _ = connection.Write(script.takeBytes()) }()
	testutil.RequireEqual(t, "the limit under a backlog", readLimit(), initialLimit)
	backend.isSlow.Store(false)
	testutil.RequireEqual(t, "the limit after the backlog", readLimit(), raisedLimit)
}
