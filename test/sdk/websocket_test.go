//go:build integration

package sdk

import (
	"encoding/binary"
	"io"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

// These are the first byte of a final frame.
const textFrame, closeFrame byte = 0x81, 0x88

// These are the first byte of a frame that is not final.
const firstFragment, nextFragment byte = 0x01, 0x00

const policyViolationCode, tryAgainLaterCode = 1008, 1013

func newHandshakeHeader() http.Header {
	return http.Header{
		"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {"AAAAAAAAAAAAAAAAAAAAAA=="},
	}
}

// webSocket exchanges short frames. Unlike a library's client, it can go on sending after the server's close frame.
type webSocket struct {
	t          *testing.T
	connection io.ReadWriteCloser
}

func (f *fixture) openWebSocket(t *testing.T, path string) webSocket {
	t.Helper()
	ctx := harness.NewContext(t)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.baseURL+path, nil)
	harness.RequireNoError(t, err)
	request.Header = newHandshakeHeader()
	request.Header.Set("X-Subject", t.Name())
	response, err := http.DefaultClient.Do(request) //nolint:bodyclose // The goroutine closes it.
	harness.RequireNoError(t, err)
	go func() { <-ctx.Done(); _ = response.Body.Close() }()
	testutil.RequireEqual(t, "HTTP status", response.StatusCode, http.StatusSwitchingProtocols)
	return webSocket{t, response.Body.(io.ReadWriteCloser)}
}

// sendFrame uses a mask of zeros.
func (s webSocket) sendFrame(frameType byte, payload string) error {
	_, err := s.connection.Write(append([]byte{frameType, 0x80 | byte(len(payload)), 0, 0, 0, 0}, payload...))
	return err
}

func (s webSocket) requireFrame(expectedType byte, expectedPayload string) {
	s.t.Helper()
	expected := append([]byte{expectedType, byte(len(expectedPayload))}, expectedPayload...)
	frame := make([]byte, len(expected))
	if _, err := io.ReadFull(s.connection, frame); err != nil || string(frame) != string(expected) {
		s.t.Fatalf("frame = %q, error = %v; expected %q", frame, err, expected)
	}
}

func (s webSocket) requireClose(expectedCode uint16) {
	s.t.Helper()
	s.requireFrame(closeFrame, string(binary.BigEndian.AppendUint16(nil, expectedCode)))
}

func (f *fixture) getMessageCount(t *testing.T) string {
	_, content := f.sendRequest(t, http.MethodGet, "/message-count", http.Header{}, nil)
	return string(content)
}

func (f *fixture) testWebSocketEndsWithItsAccess(t *testing.T) {
	grantAccess := func(ttl time.Duration) *pb.RevokeRequest {
		request := newGrantRequest(t, "reports/live")
		request.Ttl = durationpb.New(ttl)
		result, err := f.admin.Grant(t.Context(), request)
		harness.RequireNoError(t, err)
		return &pb.RevokeRequest{GrantId: result.GetGrant().GetGrantId()}
	}
	revokeGrant := func(request *pb.RevokeRequest) {
		_, err := f.admin.Revoke(t.Context(), request)
		harness.RequireNoError(t, err)
	}
	first := grantAccess(time.Hour)
	socket, second := f.openWebSocket(t, "/reports/live"), grantAccess(time.Hour)
	revokeGrant(first)
	for range 8 {
		time.Sleep(200 * time.Millisecond)
		harness.RequireNoError(t, socket.sendFrame(textFrame, "allowed"))
		socket.requireFrame(textFrame, "allowed")
	}
	revokeGrant(second)
	socket.requireClose(policyViolationCode)
	// The server may already have closed the connection. Otherwise it does so after both frames.
	_, _ = socket.sendFrame(textFrame, "revoked"), socket.sendFrame(closeFrame, "")
	_, _ = io.Copy(io.Discard, socket.connection)
	testutil.RequireEqual(t, "the count of messages that reached the endpoint", f.getMessageCount(t), "8")

	first = grantAccess(time.Hour)
	socket = f.openWebSocket(t, "/reports/live")
	grantAccess(2 * time.Second)
	revokeGrant(first)
	socket.requireClose(policyViolationCode)

	grantAccess(time.Hour)
	socket = f.openWebSocket(t, "/reports/live")
	harness.RequireNoError(t, f.cluster.Kill(t.Context(), f.name))
	socket.requireClose(tryAgainLaterCode)
	harness.StartAgent(t, f.cluster, f.name, "c")
}

func (f *fixture) testFragmentedMessageEndsWithItsAccess(t *testing.T) {
	result, err := f.admin.Grant(t.Context(), newGrantRequest(t, "reports/upload"))
	harness.RequireNoError(t, err)
	socket := f.openWebSocket(t, "/reports/upload")
	harness.RequireNoError(t, socket.sendFrame(firstFragment, "allowed"))
	socket.requireFrame(textFrame, "allowed")
	expectedCount := f.getMessageCount(t)
	_, err = f.admin.Revoke(t.Context(), &pb.RevokeRequest{GrantId: result.GetGrant().GetGrantId()})
	harness.RequireNoError(t, err)
	socket.requireClose(policyViolationCode)
	// The client never answers the close frame. The server may already have closed the connection.
	_ = socket.sendFrame(nextFragment, "revoked")
	_, _ = io.Copy(io.Discard, socket.connection)
	testutil.RequireEqual(t, "the count of fragments that reached the endpoint", f.getMessageCount(t), expectedCount)
}

// The application at /foreign lacks Tomcat's implementation of WebSockets.
func (f *fixture) testUnguardableWebSocketIsRefused(t *testing.T) {
	_, err := f.admin.Grant(t.Context(), newGrantRequest(t, "reports/live"))
	harness.RequireNoError(t, err)
	for expectedStatus, header := range map[int]http.Header{http.StatusOK: {}, http.StatusNotImplemented: newHandshakeHeader()} {
		header.Set("X-Subject", t.Name())
		statusCode, _ := f.sendRequest(t, http.MethodGet, "/foreign/reports/live", header, nil)
		testutil.RequireEqual(t, "HTTP status", statusCode, expectedStatus)
	}
}
