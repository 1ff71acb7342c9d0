package server

import (
	"context"
	"strings"
	"sync"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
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
