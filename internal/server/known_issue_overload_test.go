package server

import (
	"errors"
	"fmt"
	"math"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// queuedCheckCount checks take a slowCheckBackend at least half a second.
const queuedCheckCount = 100

// queueChecks starts a server, and returns a connection and its unsent checks, which each have the header grpc-timeout.
func queueChecks(t *testing.T, timeout string) (*slowCheckBackend, *frameClient, *frameScript) {
	f := newFixture(t)
	backend := &slowCheckBackend{fakeBackend: f.backend}
	connection, script := f.startServer(backend).dialFrames(f.newClient("user:admin")), newFrameScript()
	t.Cleanup(func() { _ = connection.Close() })
	_ = script.WriteWindowUpdate(0, math.MaxInt32/2)
	for range queuedCheckCount {
		streamID := script.openStream(append(listCallHeaders(pb.PermissionService_Check_FullMethodName), "grpc-timeout", timeout))
		_ = script.WriteData(streamID, true, encodeGRPCMessage(newCheckRequest("allowed/x")))
	}
	return backend, connection, script
}

func TestKnownIssueRevokeWaitsForTheChecksOfItsOwnConnection(t *testing.T) {
	backend, connection, script := queueChecks(t, "1H")
	revocation := encodeGRPCMessage(&pb.RevokeRequest{OperationId: testOperationID, GrantId: testGrantID.String()})
	_ = script.WriteData(script.openStream(listCallHeaders(pb.PermissionService_Revoke_FullMethodName)), true, revocation)
	connection.sendBytes(script.takeBytes())
	connection.readResults(queuedCheckCount + 1)
	testutil.ExpectFailure(t, "waited for all", func() error {
		if backend.checkCountAtWrite.Load() >= queuedCheckCount {
			return errors.New("the revoke waited for all checks")
		}
		return nil
	})
}

func TestKnownIssueBacklogIsDecidedAfterItsTimeouts(t *testing.T) {
	backend, connection, script := queueChecks(t, "100m")
	connection.sendBytes(script.takeBytes())
	connection.readResults(queuedCheckCount)
	testutil.ExpectFailure(t, "delay the recovery", func() error {
		if count := backend.checkCount.Load(); count > queuedCheckCount/2 {
			return fmt.Errorf("%d checks were decided, of which all but 20 had timed out and only delay the recovery", count)
		}
		return nil
	})
}
