package server

import (
	"context"
	"encoding/binary"
	"io"
	"math"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/wire"
)

func startFrameFixture(t testing.TB, settings ...http2.Setting) (*fixture, *testClient, *frameClient) {
	f := startFixture(t)
	client := f.newClient("service:a")
	connection := f.dialFrames(client, settings...)
	t.Cleanup(func() { _ = connection.Close() })
	return f, client, connection
}

func (c *frameClient) requireSuccesses(streamCount int) {
	c.t.Helper()
	for streamID, result := range c.readResults(streamCount) {
		if !strings.Contains(result, "grpc-status=0 ") {
			c.t.Fatalf("stream %d has the result %s, expected a success", streamID, result)
		}
	}
}

// exchangePing returns once the server has read all earlier frames.
func (c *frameClient) exchangePing() {
	testutil.RequireNoError(c.t, c.framer.WritePing(false, [8]byte{}))
	readFrameOfType[*http2.PingFrame](c)
}

func TestHandOverKeepsSendWindow(t *testing.T) {
	const callCount, maxResponseBytes = 1020, 100
	// The window is exhausted between the last two indexes.
	for _, handOverIndex := range []int{-1, 0, 500, callCount - 1} {
		_, client, connection := startFrameFixture(t)
		script := newFrameScript()
		for range callCount / 2 {
			script.addCheck("allowed/x")
		}
		connection.sendBytes(script.takeBytes())
		connection.requireSuccesses(callCount / 2)
		for index := range callCount {
			script.addCheck("allowed/x")
			if index == handOverIndex {
				requireValue(script.Write(handOverFrame))
			}
		}
		connection.sendBytes(script.takeBytes())
		for connection.window > maxResponseBytes {
			connection.readFrame()
		}
		connection.exchangePing()
		connection.exchangePing()
		connection.window += initialWindowBytes
		testutil.RequireNoError(t, connection.framer.WriteWindowUpdate(0, initialWindowBytes))
		connection.requireSuccesses(callCount/2 + callCount)
		client.requireHandOverCount(min(handOverIndex+1, 1))
	}
}

func TestResponseKeepsWithinStreamWindow(t *testing.T) {
	_, _, connection := startFrameFixture(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 7})
	script := newFrameScript()
	streamID := script.openStream(listCallHeaders(pb.PermissionService_Check_FullMethodName))
	_ = script.WriteWindowUpdate(streamID, 3)
	_ = script.WriteData(streamID, true, encodeGRPCMessage(newCheckRequest("allowed/x")))
	connection.sendBytes(script.takeBytes())
	if frame := readFrameOfType[*http2.DataFrame](connection); frame.Length != 10 {
		t.Fatalf("the first DATA has %d bytes, expected 10", frame.Length)
	}
	testutil.RequireNoError(t, connection.framer.WriteWindowUpdate(streamID, 1000))
	connection.requireSuccesses(1)
}

func TestLoopReplenishesReceiveWindow(t *testing.T) {
	client := startFixture(t).newClient("service:a")
	request := newCheckRequest(strings.Repeat("x", 30_000))
	for range 200 {
		_, err := client.Check(t.Context(), request)
		requireReason(t, err, apierror.LimitExceeded)
	}
	client.requireHandOverCount(0)
}

func TestHandOverDoesNotWaitForPendingCheck(t *testing.T) {
	f, _, connection := startFrameFixture(t)
	script := newFrameScript()
	script.addCheck("waiting/x")
	requireValue(script.Write(handOverFrame))
	script.addCheck("allowed/x")
	connection.sendBytes(script.takeBytes())
	connection.requireSuccesses(1)
	close(f.backend.resumeWaiters)
	connection.requireSuccesses(2)
	f.waitForUsedBytes(0, 0)
}

func TestLoopReleasesPendingChecks(t *testing.T) {
	const callCount = 3000
	f, client, connection := startFrameFixture(t)
	script := newFrameScript()
	for range callCount {
		script.addCheck("waiting/x")
	}
	script.addCheck("allowed/x")
	connection.sendBytes(script.takeBytes())
	connection.requireSuccesses(1)
	halfBytes := f.server.API.Admission.GetUsedBytes() / 2
	for index := range uint32(callCount / 2) {
		testutil.RequireNoError(t, connection.framer.WriteRSTStream(1+2*index, http2.ErrCodeCancel))
	}
	f.waitForUsedBytes(halfBytes, halfBytes)
	testutil.RequireNoError(t, connection.Close())
	f.waitForUsedBytes(0, 0)
	client.requireHandOverCount(0)
}

func TestLoopEndsPendingCheckAtItsTimeout(t *testing.T) {
	_, _, connection := startFrameFixture(t)
	script := newFrameScript()
	streamID := script.openStream(append(listCallHeaders(pb.PermissionService_Check_FullMethodName), "grpc-timeout", "10m"))
	_ = script.WriteData(streamID, true, encodeGRPCMessage(newCheckRequest("waiting/x")))
	connection.sendBytes(script.takeBytes())
	if result := connection.readResults(1)[streamID]; !strings.Contains(result, apierror.NoQuorum) {
		t.Fatalf("result = %s, expected %s", result, apierror.NoQuorum)
	}
}

func TestLoopLimitsIncompleteCalls(t *testing.T) {
	_, client, connection := startFrameFixture(t)
	script := newFrameScript()
	for range 300 {
		script.openStream(append(listCallHeaders(pb.PermissionService_Check_FullMethodName), "x-long", strings.Repeat("x", 3500)))
	}
	connection.sendBytes(script.takeBytes())
	connection.exchangePing()
	client.requireHandOverCount(1)
}

func TestLoopServesNoAnonymousCall(t *testing.T) {
	f := startFixture(t)
	_, err := f.newClientWithChain().Check(t.Context(), newCheckRequest("allowed/x"))
	requireReason(t, err, apierror.Unauthenticated)
	f.newClient("service:a").requireHandOverCount(1)
}

func TestLoopIdentifiesEachCallByItsToken(t *testing.T) {
	f := newFixture(t)
	f.options.VerifyToken = func(ctx context.Context, token string) (*wire.Caller, *apierror.Error) {
		// The key of the token "rotated" must be fetched, for which a loop cannot wait.
		if token == "forged" || token == "rotated" && ctx.Err() != nil {
			return nil, apierror.New(apierror.Unauthenticated, "invalid token")
		}
		return &wire.Caller{Subject: "user:" + token, NotAfterUnixNanos: math.MaxInt64}, nil
	}
	client := f.startServer(f.backend).newClientWithChain()
	for _, token := range []string{"a", "b", "forged", "rotated", "", "a"} {
		ctx := t.Context()
		if token != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token, "authorization", "Bearer ignored")
		}
		_, err := client.Check(ctx, newCheckRequest("allowed/x"))
		if token == "forged" || token == "" {
			requireReason(t, err, apierror.Unauthenticated)
			continue
		}
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "caller", f.backend.lastCaller.Load().GetSubject(), "user:"+token)
	}
	f.newClient("service:a").requireHandOverCount(0)
}

func TestLoopLimitsPings(t *testing.T) {
	_, _, connection := startFrameFixture(t)
	script := newFrameScript()
	for index := range 10 {
		script.addCheck("allowed/x")
		connection.sendBytes(script.takeBytes())
		connection.requireSuccesses(index + 1)
		connection.exchangePing()
	}
	for range 20 {
		_ = script.WritePing(false, [8]byte{})
	}
	connection.sendBytes(script.takeBytes())
	if frame := readFrameOfType[*http2.GoAwayFrame](connection); frame.ErrCode != http2.ErrCodeEnhanceYourCalm {
		t.Fatalf("GOAWAY has the code %v, expected ENHANCE_YOUR_CALM", frame.ErrCode)
	}
}

func TestLoopDrainsAtShutdown(t *testing.T) {
	f, _, connection := startFrameFixture(t)
	script := newFrameScript()
	pendingStreamID := script.addCheck("waiting/x")
	connection.sendBytes(script.takeBytes())
	connection.exchangePing()
	go f.stopServer()
	if frame := readFrameOfType[*http2.GoAwayFrame](connection); frame.LastStreamID != math.MaxInt32 {
		t.Fatalf("the first GOAWAY has the stream ID %d, expected the maximum", frame.LastStreamID)
	}
	lateStreamID := script.addCheck("allowed/x")
	writeStreamID := script.openStream(listCallHeaders(pb.PermissionService_Grant_FullMethodName))
	_ = script.WritePing(true, readFrameOfType[*http2.PingFrame](connection).Data)
	connection.sendBytes(script.takeBytes())
	if frame := readFrameOfType[*http2.GoAwayFrame](connection); frame.LastStreamID != writeStreamID {
		t.Fatalf("the second GOAWAY has the stream ID %d, expected %d", frame.LastStreamID, writeStreamID)
	}
	close(f.backend.resumeWaiters)
	results := connection.readResults(3)
	expectations := map[uint32]string{pendingStreamID: "grpc-status=0", lateStreamID: "grpc-status=0", writeStreamID: "REFUSED"}
	for streamID, expected := range expectations {
		if !strings.Contains(results[streamID], expected) {
			t.Errorf("stream %d has the result %s, expected %s", streamID, results[streamID], expected)
		}
	}
}

// Node.js uses nghttp2, which ends a connection at any violation of HPACK or flow control.
func TestNodeClientAcrossHandOver(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("node is not in PATH")
	}
	f, directory := startFixture(t), t.TempDir()
	certFile, keyFile := filepath.Join(directory, "client.pem"), filepath.Join(directory, "client.key")
	testutil.RequireNoError(t, requireValue(f.authority.IssueClient("service:a", time.Hour)).Write(certFile, keyFile))
	output, err := exec.CommandContext(t.Context(), "node", "testdata/grpc_client.mjs",
		f.grpcAddress, pki.ServerName, f.options.CAFile, certFile, keyFile).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	f.newClient("service:a").requireHandOverCount(1)
}

// newCheckRepeater returns a function that makes one unary check. It allocates nothing at the client except in crypto/tls.
func newCheckRepeater(t testing.TB, firstFrame []byte) func() {
	_, _, connection := startFrameFixture(t)
	script := newFrameScript()
	requireValue(script.Write(firstFrame))
	_ = script.WriteWindowUpdate(0, math.MaxInt32-initialWindowBytes)
	script.addCheck("allowed/x")
	connection.sendBytes(script.takeBytes())
	connection.requireSuccesses(1)
	streamID := script.addCheck("allowed/x")
	dataOffset := len(script.frames[0])
	request, response := script.takeBytes(), make([]byte, 1024)
	return func() {
		const streamIDOffset, headerBytes = 5, 9
		binary.BigEndian.PutUint32(request[streamIDOffset:], streamID)
		binary.BigEndian.PutUint32(request[dataOffset+streamIDOffset:], streamID)
		streamID += 2
		connection.sendBytes(request)
		for hasEnded := false; !hasEnded; {
			requireValue(io.ReadFull(connection, response[:headerBytes]))
			hasEnded = http2.Flags(response[4]).Has(http2.FlagHeadersEndStream)
			requireValue(io.ReadFull(connection, response[:response[2]]))
		}
	}
}

func BenchmarkUnaryCheck(b *testing.B) {
	for name, firstFrame := range map[string][]byte{"loop": nil, "grpc-go": handOverFrame} {
		b.Run(name, func(b *testing.B) {
			runCheck := newCheckRepeater(b, firstFrame)
			b.ReportAllocs()
			for b.Loop() {
				runCheck()
			}
		})
	}
}
