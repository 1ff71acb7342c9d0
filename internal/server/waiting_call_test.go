package server

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/wire"
)

// deadlineBackend reports the deadline of each wait.
type deadlineBackend struct {
	*fakeBackend
	deadlines chan time.Time
}

func (b deadlineBackend) WaitForChecks(ctx context.Context, batch *protocol.CheckBatch, resume func()) {
	deadline, _ := ctx.Deadline()
	b.deadlines <- deadline
	b.fakeBackend.WaitForChecks(ctx, batch, resume)
}

func TestHandOverDoesNotRestartTheTimeoutOfACall(t *testing.T) {
	const timeout, waitDuration = time.Minute, 300 * time.Millisecond
	f := newFixture(t)
	backend := deadlineBackend{f.backend, make(chan time.Time, 2)}
	connection, script := f.startServer(backend).dialFrames(f.newClient("service:a")), newFrameScript()
	defer connection.Close()
	streamID := script.openStream(append(listCallHeaders(pb.PermissionService_Check_FullMethodName), "grpc-timeout", "1M"))
	_ = script.WriteData(streamID, true, encodeGRPCMessage(newCheckRequest("waiting/x")))
	connection.sendBytes(script.takeBytes())
	<-backend.deadlines
	time.Sleep(waitDuration)
	connection.sendBytes(handOverFrame)
	if remaining := time.Until(<-backend.deadlines); remaining <= 0 || remaining > timeout-waitDuration {
		t.Errorf("%s of the timeout of %s remain after a wait of %s", remaining, timeout, waitDuration)
	}
}

func TestLastJSONResponseOfAShutdownAnnouncesTheClose(t *testing.T) {
	f := startFixture(t)
	client := f.newClient("service:a")
	client.postJSON("/v1/check", plainCheck) // That moves the connection to a loop.
	go func() {
		for f.backend.waiterCount.Load() == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		f.server.shutdownError.Store(errShuttingDown)
		close(f.backend.resumeWaiters)
	}()
	response, err := client.httpClient.Post(f.httpURL+"/v1/check", "", strings.NewReader(strings.Replace(plainCheck, "allowed", "waiting", 1)))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || !response.Close {
		t.Errorf("got %s with the headers %v, expected 200 with Connection: close", response.Status, response.Header)
	}
}

func TestCredentialExpiresWhileTheFloorStandsStill(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	floor := time.Now()
	f.backend.floor.Store(floor.UnixNano())
	f.options.VerifyToken = func(_ context.Context, lifetime string) (*wire.Caller, *apierror.Error) {
		return &wire.Caller{Subject: "user:admin", NotAfterUnixNanos: floor.Add(requireValue(time.ParseDuration(lifetime))).UnixNano()}, nil
	}
	now := model.NewTime(floor.Add(time.Second))
	bounds := model.TimeBounds{Interval: model.Interval{Earliest: now, Latest: now}, IsConfirmed: true}
	client := f.startServer(outageBackend{f.backend, bounds}).newClientWithChain()
	sendRevocation := func(lifetime string) int {
		body := `{"operation_id":"` + testOperationID + `","subject":"user:a"}`
		statusCode, _ := client.postJSON("/v1/revoke-subject", body, "Authorization", "Bearer "+lifetime)
		return statusCode
	}
	testutil.RequireEqual(t, "the status with an expired token", sendRevocation("100ms"), http.StatusUnauthorized)
	testutil.RequireEqual(t, "the status with a valid token", sendRevocation("1h"), http.StatusOK)
}
