//go:build integration

package sdk

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/base/testutil"
)

// fault replaces the reply to a request that the agent has already run.
type fault func(http.ResponseWriter, *http.Request)

func dropReply(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func withholdReply(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func truncateReply(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Length", "100")
	_, _ = io.WriteString(writer, `{"allowed": true}`)
}

func replaceReply(statusCode int, body string) fault {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(statusCode)
		_, _ = io.WriteString(writer, body)
	}
}

func formatError(code, reason, metadata string) string {
	return fmt.Sprintf(`{"code": %q, "reason": %q, "message": "", "metadata": {%s}, "recorded": false}`, code, reason, metadata)
}

// newFaultyClient returns a client whose first replies get faults, in order.
func (f *fixture) newFaultyClient(t *testing.T, faults ...fault) sdkClient {
	proxy, transport := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "localhost"}), agent.NewTransport(f.agentSocket)
	proxy.Transport = transport
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if index := int(requestCount.Add(1) - 1); index < len(faults) {
			proxy.ServeHTTP(httptest.NewRecorder(), request)
			faults[index](writer, request)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(func() {
		server.Close()
		transport.CloseIdleConnections()
		if count := int(requestCount.Load()); count < len(faults) {
			t.Errorf("only %d of %d faults were used", count, len(faults))
		}
	})
	return f.newClient(server.URL)
}

func (f *fixture) testDroppedReply(t *testing.T) {
	faults := []fault{
		dropReply, truncateReply,
		replaceReply(http.StatusServiceUnavailable, formatError("UNAVAILABLE", "OUTCOME_UNKNOWN", "")),
		replaceReply(http.StatusServiceUnavailable, formatError("UNAVAILABLE", "NO_QUORUM", "")),
	}
	result := &pb.WriteResult{}
	f.newFaultyClient(t, faults...).requireResult(t, "grant", newGrantRequest(t, "a"), result)
	f.requireGrantCount(t, 1)
	f.newFaultyClient(t, faults...).requireResult(t, "batch_write", newBatchRequest(t, 2), nil)
	f.requireGrantCount(t, 3)
	f.newFaultyClient(t, faults...).requireResult(t, "revoke", &pb.RevokeRequest{GrantId: result.GetGrant().GetGrantId()}, nil)
	f.newFaultyClient(t, dropReply, truncateReply).requireError(t, "require_access", newCheckRequest(t, "a"), "Denied", "REVOKED")
}

func (f *fixture) testUnknownOutcome(t *testing.T) {
	sdk, batch := f.newFaultyClient(t, withholdReply), newBatchRequest(t, 2)
	sdk.TimeoutSeconds = 1
	for index, id := range sdk.requireError(t, "batch_write", batch, "OutcomeUnknown", "OUTCOME_UNKNOWN").OperationIDs {
		batch.Writes[index].GetGrant().OperationId = id
	}
	f.sdk.requireResult(t, "batch_write", batch, nil)
	f.requireGrantCount(t, 2)
}

// After a data loss, the cluster runs a revoke with another ID while it refuses the rest of that batch, which then cannot be repeated.
func (f *fixture) testMintedIDIsReplaceable(t *testing.T) {
	sdk := f.newFaultyClient(t, withholdReply)
	sdk.TimeoutSeconds = 1
	id := sdk.requireError(t, "grant", newGrantRequest(t, "a"), "OutcomeUnknown", "OUTCOME_UNKNOWN").OperationIDs[0]
	testutil.RequireEqual(t, "whether "+id+" is replaceable", operationid.IsReplaceable(uuid.MustParse(id)), true)
}

func (f *fixture) testAmbiguousIDIsKept(t *testing.T) {
	metadata := fmt.Sprintf(`"min_operation_time": %q`, time.Now().UTC().Format(time.RFC3339))
	refusal := formatError("FAILED_PRECONDITION", "RETRY_WINDOW_CLOSED", metadata)
	sdk := f.newFaultyClient(t, dropReply, replaceReply(http.StatusBadRequest, refusal))
	sdk.requireError(t, "grant", newGrantRequest(t, "a"), "OutcomeUnknown", "OUTCOME_UNKNOWN")
	sdk = f.newFaultyClient(t, dropReply, replaceReply(http.StatusOK, `{"results": [{"error": `+refusal+`}]}`))
	sdk.requireError(t, "batch_write", newBatchRequest(t, 1), "OutcomeUnknown", "OUTCOME_UNKNOWN")
	f.requireGrantCount(t, 2)
}

func (f *fixture) testTemporaryErrorInBatch(t *testing.T) {
	batch, response := newBatchRequest(t, 4), &pb.BatchWriteResponse{}
	batch.Writes[2].GetGrant().Subject = string(make([]byte, 600))
	batch.Writes[3] = &pb.Write{Operation: &pb.Write_DeleteGroup{DeleteGroup: &pb.DeleteGroupRequest{Group: "absent"}}}
	reply := `{"results": [{}, {"error": ` + formatError("UNAVAILABLE", "OVERLOADED", "") + `}, {}, {}]}`
	f.newFaultyClient(t, replaceReply(http.StatusOK, reply)).requireResult(t, "batch_write", batch, response)
	var codes [4]string
	for index, result := range response.GetResults() {
		codes[index] = result.GetError().GetCode()
	}
	testutil.RequireEqual(t, "error codes", codes, [4]string{"", "", "INVALID_ARGUMENT", "NOT_FOUND"})
	f.requireGrantCount(t, 2)
}

func (f *fixture) testBrokenServer(t *testing.T) {
	check := newCheckRequest(t, "a")
	noQuorum := replaceReply(http.StatusServiceUnavailable, formatError("UNAVAILABLE", "NO_QUORUM", ""))
	f.newFaultyClient(t, replaceReply(http.StatusBadGateway, "<html>"), replaceReply(http.StatusOK, ""), noQuorum).
		requireError(t, "require_access", check, "Unavailable", "NO_QUORUM")
	silent, absent := f.newFaultyClient(t, withholdReply), f.newClient(filepath.Join(f.directory, "absent.sock"))
	silent.TimeoutSeconds, absent.TimeoutSeconds = 1, 1
	silent.requireError(t, "require_access", check, "Unavailable", "UNREACHABLE")
	// A write that was never sent has a known outcome.
	absent.requireError(t, "grant", newGrantRequest(t, "a"), "Unavailable", "UNREACHABLE")
}
