package server

import (
	"context"
	"encoding/binary"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

var emptyStreamWindow = http2.Setting{ID: http2.SettingInitialWindowSize}

// announceMessage starts a call, and sends only the size of its request.
func (s *frameScript) announceMessage(path string, byteCount uint32) (streamID uint32) {
	streamID = s.openStream(listCallHeaders(path))
	_ = s.WriteData(streamID, false, binary.BigEndian.AppendUint32([]byte{0}, byteCount))
	return streamID
}

func TestInputAfterARequestIsBoundedWhileItsResponseWaits(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	t.Parallel()
	f := startFixture(t)
	var connections []*frameClient
	for _, client := range []*testClient{f.newClientWithChain(), f.newClient("service:a")} {
		connection, script := f.dialFrames(client, emptyStreamWindow), newFrameScript()
		defer connection.Close()
		var streamIDs []uint32
		for range 20 {
			streamIDs = append(streamIDs, script.announceMessage(healthpb.Health_Check_FullMethodName, 0))
			connection.sendBytes(append(script.takeBytes(), handOverFrame...))
			readFrameOfType[*http2.MetaHeadersFrame](connection)
		}
		for _, streamID := range streamIDs {
			_ = script.WriteData(streamID, false, make([]byte, 16000))
		}
		_ = script.WritePing(false, [8]byte{})
		go func() { _, _ = connection.Write(script.takeBytes()) }()
		connections = append(connections, connection)
	}
	for index, connection := range connections {
		for frame, err := connection.framer.ReadFrame(); err == nil; frame, err = connection.framer.ReadFrame() {
			if frame.Header().Type == http2.FramePing {
				t.Errorf("connection %d: the server has buffered 320 KB for which nobody is charged", index)
				break
			}
		}
	}
}

func TestAnnouncedHealthRequestReservesNoMemory(t *testing.T) {
	f := startFixture(t)
	connection, script := f.dialFrames(f.newClientWithChain()), newFrameScript()
	defer connection.Close()
	streamID := script.announceMessage(healthpb.Health_Check_FullMethodName, 32<<20)
	connection.sendBytes(script.takeBytes())
	if result := connection.readResults(1)[streamID]; !strings.Contains(result, apierror.LimitExceeded) {
		t.Errorf("result = %s, expected %s", result, apierror.LimitExceeded)
	}
	f.waitForUsedBytes(0, 0)
}

func TestUnfinishedCallsOnALoopAreChargedToTheirCaller(t *testing.T) {
	const callCount, sentBytes, memoryBytes = 32, 16000, 8 << 20
	f := startFixtureWithMemory(t, memoryBytes)
	client, script := f.newClient("service:a"), newFrameScript()
	for range callCount {
		_ = script.WriteData(script.announceMessage(pb.PermissionService_Check_FullMethodName, sentBytes+1), false, make([]byte, sentBytes))
	}
	_ = script.WritePing(false, [8]byte{})
	input := script.takeBytes()
	var connections []*frameClient
	for range 8 {
		connection := f.dialFrames(client)
		connection.sendBytes(input)
		readFrameOfType[*http2.PingFrame](connection)
		f.waitForUsedBytes((callCount-1)*sentBytes, memoryBytes/4)
		connections = append(connections, connection)
	}
	for _, result := range connections[len(connections)-1].readResults(1) {
		if !strings.Contains(result, apierror.Overloaded) {
			t.Errorf("result = %s, expected %s", result, apierror.Overloaded)
		}
	}
	for _, connection := range connections {
		_ = connection.Close()
	}
	f.waitForUsedBytes(0, 0)
}

func TestResetCallsReleaseTheirMemory(t *testing.T) {
	f := startFixture(t)
	connection, script := f.dialFrames(f.newClient("service:a"), emptyStreamWindow), newFrameScript()
	defer connection.Close()
	connection.sendBytes(handOverFrame)
	for _, checkCount := range []int{1, 200} {
		request := &pb.BatchCheckRequest{}
		for range checkCount {
			request.Checks = append(request.Checks, newCheckRequest("allowed/x"))
		}
		streamID := script.openStream(listCallHeaders(pb.PermissionService_BatchCheck_FullMethodName))
		_ = script.WriteData(streamID, true, encodeGRPCMessage(request))
		connection.sendBytes(script.takeBytes())
		readFrameOfType[*http2.MetaHeadersFrame](connection)
		f.waitForUsedBytes(1, math.MaxInt)
		_ = connection.framer.WriteRSTStream(streamID, http2.ErrCodeCancel)
		f.waitForUsedBytes(0, 0)
	}
}

// policyBackend has a fixed policy, and counts the proposed writes.
type policyBackend struct {
	*fakeBackend
	policy     access.Policy
	writeCount atomic.Int32
}

func (b *policyBackend) GetSummary() *tables.Summary { return &tables.Summary{Access: &b.policy} }

func (b *policyBackend) Write(ctx context.Context, caller *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error) {
	b.writeCount.Add(1)
	return b.fakeBackend.Write(ctx, caller, writes)
}

func TestRefusedCredentialSpendsNeitherMemoryNorTheLog(t *testing.T) {
	f := newFixture(t)
	backend, revoked := &policyBackend{fakeBackend: f.backend}, requireValue(f.authority.IssueClient("user:admin", time.Hour))
	backend.policy.RevokeCertificate(revoked.Certificate.SerialNumber.Text(16))
	backend.policy.SuspendSubject("user:suspended")
	f.startServer(backend)
	for _, client := range []*testClient{f.newClientWithChain(revoked), f.newClient("user:suspended")} {
		statusCode, _ := client.postJSON("/v1/revoke-subject", `{"operation_id":"`+testOperationID+`","subject":"user:a"}`)
		testutil.RequireEqual(t, "the status of a write", statusCode, http.StatusUnauthorized)
	}
	testutil.RequireEqual(t, "the number of proposals", backend.writeCount.Load(), 0)
	requireRefusalBeforeReading(t, f, f.newClientWithChain(revoked), "is revoked")
}

func TestExpiredCertificateSpendsNoMemory(t *testing.T) {
	f := startFixture(t)
	f.backend.floor.Store(time.Now().Add(2 * time.Hour).UnixNano())
	requireRefusalBeforeReading(t, f, f.newClientWithChain(requireValue(f.authority.IssueClient("user:admin", time.Hour))), "expired")
}

func requireRefusalBeforeReading(t *testing.T, f *fixture, client *testClient, expectedText string) {
	connection, script := f.dialFrames(client), newFrameScript()
	defer connection.Close()
	paths := []string{
		pb.PermissionService_Revoke_FullMethodName, pb.PermissionService_BatchWrite_FullMethodName,
		pb.PermissionService_Check_FullMethodName, pb.PermissionService_CheckStream_FullMethodName,
	}
	for _, path := range paths {
		script.announceMessage(path, 64<<10)
	}
	connection.sendBytes(script.takeBytes())
	for streamID, result := range connection.readResults(len(paths)) {
		if !strings.Contains(result, expectedText) {
			t.Errorf("the result of stream %d is %s, expected a refusal before the request is read", streamID, result)
		}
	}
	f.waitForUsedBytes(0, 0)
}

func TestHealthRequestIsSmallOnAnAuthenticatedConnectionToo(t *testing.T) {
	health := healthpb.NewHealthClient(startFixture(t).newClient("service:a").connection)
	_, err := health.Check(t.Context(), &healthpb.HealthCheckRequest{Service: strings.Repeat("x", 1<<20)})
	requireReason(t, err, apierror.LimitExceeded)
}

func TestUnreadResponsesOfAnAddedStreamAreCharged(t *testing.T) {
	f := startFixture(t)
	connection, script := f.dialFrames(f.newClient("service:a"), emptyStreamWindow), newFrameScript()
	defer connection.Close()
	streamID := script.openStream(listCallHeaders(reflectionpb.ServerReflection_ServerReflectionInfo_FullMethodName))
	_ = script.WriteData(streamID, false, encodeGRPCMessage(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "grantd.v1.PermissionService"},
	}))
	connection.sendBytes(script.takeBytes())
	readFrameOfType[*http2.MetaHeadersFrame](connection)
	f.waitForUsedBytes(20<<10, math.MaxInt)
	_ = connection.framer.WriteRSTStream(streamID, http2.ErrCodeCancel)
	f.waitForUsedBytes(0, 0)
}
